# After a power cut, downloaded files had their names and no bytes

**Found by:** an independent test of the clients, by a model

**How it showed:** All five files were empty, and a repeat called them different files.

**Cause:** The partial file was renamed with no sync.

**Fix:** Each file is synced before its rename, and the folders at the end.

**Cost:** A sync for each file. This was not timed.

**Test:** `tests/cli/test_single_failures.py`, `test_a_download_is_synced_before_it_gets_its_name`. It failed without the fix. Its
script exited 0 afterwards.
