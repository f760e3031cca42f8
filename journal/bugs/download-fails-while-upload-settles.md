# A download of a file that was only settling exited with 1

**Found by:** an independent test of clients and the operator's tools, by a model.

**How it showed:** It said that there is no available replica, as for a lost file, and a later repeat worked.

**Cause:** The look-up told only of downtimes as causes that pass.

**Fix:** It also names each disk store that has yet to confirm an upload, so the command exits with 75.

**Cost:** None.

**Test:** `cli/test_single_failures.py`, `test_a_download_of_a_file_that_is_still_settling_asks_for_a_repeat`, which failed
without the fix.
