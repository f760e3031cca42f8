# Uploading a lost file again skipped the store's settling

**Found by:** an independent check of a record of requests, by a model

**How it showed:** The rescue listed the new upload after 12 s of the 600.

**Cause:** The rescue took the upload's leftovers for the file's remains, and knew no settling.

**Fix:** That of [rescue-lists-unsettled-copy](rescue-lists-unsettled-copy.md). A rescue also leaves a store alone while a copy is
settling there.

**Cost:** None.

**Test:** `tests/transfers/test_upload_troubles.py`, `test_a_rescued_copy_settles_before_it_is_listed`. It failed without the fix.
The reproducing script passes.
