# An upload's copy was written at a store that was closed for writing

**Found by:** a review of the fixes to uploads and quota, by a model

**How it showed:** By reading.

**Cause:** The store's switches were looked at only when the upload began.

**Fix:** The copy waits while the store is closed or in downtime. A store that is being drained still lets it finish, since only a
listed copy can be moved.

**Cost:** Such an upload stays pending until the store opens, or `verify.patience` ends it.

**Test:** `tests/transfers/test_upload_troubles.py`, `test_an_upload_is_not_copied_while_its_store_is_closed_for_writing`. It
failed without the fix.
