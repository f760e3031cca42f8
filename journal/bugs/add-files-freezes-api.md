# One `add_files` of 7 MB, from an account with no right to the scope, freezes an API process for over 10 s at a time and takes it to 2.9 GB

**Known issue (stuck or slow).** One `add_files` of 7 MB, from an account with no right to the scope, freezes an API process for over 10 s at a time and takes it to 2.9 GB.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** `POST /dirac/addfiles` with 25,000 paths of 110 folders each, in another's scope. That names 2.8 million DIDs. The 403 comes after about a minute and 37 to 44 s of CPU, and the process's peak goes from 141 MB to 2,935 MB.
Another account's look-up of one file waited 17 s, and another 11 s, with the API computing all that time.

**Cause.** `add_logical_files` (`api/routes/names/dirac.py`) builds every folder of every path with no pause and no limit. It looks them all up in `_missing` before any right is checked. The gate weighs only the body's commas.

**Test.** `tests/known/access/add-files-freezes-api.py`, which `make known` runs.
