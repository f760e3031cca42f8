# Uploading lost files again was held to no capacity

**Found by:** an independent test of the fixes to uploads, by a model

**How it showed:** Eight rotten files were uploaded again, and a store of 1 MB held 2.4 MB.

**Cause:** An upload that replaced a bad replica was not asked for room.

**Fix:** It is held to the bound of a copy that does so: it may begin while the store is overdrawn by at most 1%.

**Cost:** At a full store some are refused, and must be repeated when the first have settled and the bad bytes have gone.

**Test:** `tests/transfers/test_upload_troubles.py`, `test_uploads_that_replace_bad_replicas_overdraw_by_one_file_at_most`. It failed without the fix. The reproducing script exited 0 afterwards.
