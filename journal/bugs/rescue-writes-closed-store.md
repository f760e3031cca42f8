# A pending upload at a store that was closed for writing was called lost, and then copied there

**Found by:** an independent test of the fixes to uploads, by a model

**How it showed:** After `verify.patience` the file was lost, and two seconds later a rescue wrote a new file at the closed store.

**Cause:** The wait for the store counted as a failure to copy, and rescues did not ask whether they may write.

**Fix:** A pending upload waits for as long as its store is closed, and so does a rescue that needs a new path.

**Cost:** Such a file is unreadable until the store is opened, or it is uploaded elsewhere.

**Test:** `tests/transfers/test_upload_troubles.py`, `test_a_pending_upload_waits_for_as_long_as_its_store_is_closed_for_writing` and
`test_a_rescue_writes_nothing_while_its_store_is_closed_for_writing`. Both failed without the fix. The reproducing script exited 0 afterwards.
