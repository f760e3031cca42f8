# `kestrel status` overcounted the queue of uploads

**Found by:** a lead from an independent test of the fixes to uploads, by a model

**How it showed:** One file with two attempts, one of them pending, showed as three files of three times its size.

**Cause:** The queue was the sum of its tasks. Each attempt and each first answer of `pending` adds one, which stays until it is due, even if its upload has ended.

**Fix:** Each file with an open upload counts once for its store, and once among the work that keeps failing.

**Cost:** Two look-ups for each queued upload. So that the status still answers with no verifier running, entries beyond the oldest 5,000 are summed as before.

**Test:** `tests/transfers/test_pending_uploads.py`, `test_the_queue_of_uploads_counts_each_that_is_open_once`. It failed without the fix.
