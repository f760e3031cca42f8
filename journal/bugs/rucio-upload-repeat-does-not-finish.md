# Repeating an interrupted `rucio upload` did not finish it

**Found by:** an independent test of the clients, by a model

**How it showed:** A file that another dataset had stayed out of the new one. A new file with no dataset stayed without its rule.

**Cause:** The client skips a file that it finds at its URL, and Kestrel gave it a new URL only for a file in no dataset. It
states a file's rule only in the run that registers the file.

**Fix:** Each URL that is signed for that client is recorded for a day, with the file's datasets. A signed path is never handed
out again, and its writer gets a new one until the file joins a dataset or is locked there. **The missing rule is open.** The
repeat sends nothing that tells it from an upload that wants no rule, and only a false "no such file" from `get_metadata` would
make it state one, which would break programs that register a file and then ask for it. The file is kept as a held copy.
With `--register-after-upload`, that gap includes the wait for the file's settling.

**Cost:** One more write and two more reads for each `rucio upload`. For a day, that account must pass `operation="read"` to
`lfns2pfns` for such a file.

**Test:** `tests/rucio/test_daily_work.py`, `test_repeating_an_upload_of_a_file_that_another_dataset_has_attaches_it`. It failed
without the fix. Its script finds both files in their datasets, and still exits 1 for the missing rule.
