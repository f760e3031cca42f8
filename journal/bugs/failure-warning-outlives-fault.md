# The status kept a store's old error for a deletion that was only put off

**Found by** an independent test of clients' histories, by a model.

**How it showed.** `work_failing` stood for as long as the erasure that kept the copy.

**Cause.** A task that was put off kept its attempts and its error.

**Fix.** A new outcome, `Kept`, says that the work is not wanted yet. It clears them.

**Cost.** None.

**Test.** `tests/catalogue/test_tape_for_undo.py`, `test_a_deletion_that_is_put_off_for_an_undo_no_longer_counts_as_failing`. It failed
without the fix. The reproducing script no longer shows the bug.
