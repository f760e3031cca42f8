# A file that was uploaded again was erased by an overdue lifetime

**Found by** an independent test of the fixes to deletion and erasure, by a model.

**How it showed.** The upload called off a held erasure, which put back the lifetime that it had displaced. That was over, and later took
the last copy.

**Cause.** Two fixes met: the upload withdrew only the order in front.

**Fix.** It also withdraws a displaced lifetime that is over.

**Cost.** None.

**Test.** `tests/catalogue/test_standing_orders.py`, `test_an_upload_also_calls_off_a_displaced_lifetime_that_is_over`. It failed without
the fix. The reproducing script no longer shows the bug.
