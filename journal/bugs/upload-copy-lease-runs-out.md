# An upload's copy could be deleted while its store summed it

**Found by:** a review of the fixes to uploads and quota, by a model

**How it showed:** By reading: with a sum that took over 24 s and a copy elsewhere, the reaper deleted each try.

**Cause:** The try's lease was renewed only during the write.

**Fix:** The write and the check run under one renewed lease.

**Cost:** None.

**Test:** `tests/transfers/test_upload_troubles.py`, `test_an_uploads_copy_is_kept_while_its_store_sums_it`. It failed without the
fix.
