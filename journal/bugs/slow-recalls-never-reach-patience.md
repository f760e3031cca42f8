# An upload whose recalls took long to fail stayed pending for ever

**Found by** a lead from an independent test of the fixes to uploads, by a model.

**How it showed.** In the test, with recalls that are made to fail an hour apart. A sole copy that had reached tape unread never became a lost file. It is a gap in [an earlier fix](unrecallable-upload-stays-pending.md).

**Cause.** A spell of trouble begins anew when a look is over five minutes late. A failure is noted once for each recall, so each that took longer began a new spell.

**Fix.** Failed recalls may be a day apart. As before, at most two hours of each gap count, and only a failure can end the wait.

**Cost.** None. Recalls that take over two hours to fail still stretch `verify.patience`, and those that take over a day never reach it.

**Test.** `test_recalls_that_take_long_to_fail_add_up_to_the_patience` in `tests/transfers/test_pending_uploads.py`. It failed without the fix.

**Tried, or left.** Counting a repeated recall as failing while it runs would make a file lost after one failure and a long queue.
