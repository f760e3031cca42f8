# An accepted rule made the reaper fail on its files

**Found by** an independent test of the API, by a model.

**How it showed.** Another account's spare copy was never deleted, and the status showed an internal error.

**Cause.** The clauses were joined in one more pair of brackets, which passed the limit that each was within.

**Fix.** The limit on length applies only to what a user has just typed, and accepted text may nest eight brackets deeper.

**Cost.** None.

**Test.** `tests/catalogue/test_twins.py`, `test_clauses_that_are_each_within_the_limits_can_be_read_together`. It failed without the fix.
The reproducing script no longer shows the bug.
