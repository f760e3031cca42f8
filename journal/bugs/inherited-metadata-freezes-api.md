# After a stranger has put a dataset into many containers with metadata, one `bulkmeta` with `inherit` freezes the API process for over half a minute

**Known issue (stuck or slow).** After a stranger has put a dataset into many containers with metadata, one `bulkmeta` with `inherit` freezes the API process for over half a minute.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** Omar puts Mei's dataset of 100 files into 1,000 containers, each with 20 keys of its own. She asks for her files' inherited metadata, and gets 23 MB.
Meanwhile a third account's look-up of one file waited 38 s and 68 s, over 37 s and 47 s of the API's CPU, and then got 503.

**Cause.** `gathered` in `_inherited` (`api/routes/names/did_metadata.py`) copies the whole dictionary for each ancestor, and does so anew for each file, with no pause. Nothing limits the ancestors or the keys.

**Test.** `tests/known/access/inherited-metadata-freezes-api.py`, which `make known` runs.
