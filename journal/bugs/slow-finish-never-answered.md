# A `finish` was never answered while its upload was being copied

**Found by:** the fault test, seed 92002

**How it showed:** A client that gives each try 4 s repeated one `finish` for 64 s, and eight tries timed out. The store was slowly copying the file.
Kestrel's own client waits 10 s, and was not affected.

**Cause:** Each call waited 4 s afresh for the check before it said `pending`, however long that check had been going on. We infer from the code and the
store's record that this is what the eight tries met; the API does not log it.

**Fix:** A call that finds the check running in its process, or the copy being made by another, waits 2 s.

**Cost:** Such a call is told `pending` sooner. A client that waits less than 2 s can still go unanswered until the copy ends.

**Test:** `tests/transfers/test_slow_upload_copies.py`, `test_a_repeated_claim_is_not_held_as_long_as_the_first`. Both cases failed without the fix.
