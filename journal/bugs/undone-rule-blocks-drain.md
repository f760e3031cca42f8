# An unmet rule that came back kept spare copies from a drain

**Found by** an independent test of the fixes to deletion and erasure, by a model.

**How it showed.** A rule for a store that was down kept its files at a draining store where it had never been.

**Cause.** The fix for moving rules took every unmet rule for one, made no exception for drains, and never forgot.

**Fix.** A rule counts as moving only if it has been changed or placed again, and may have a copy. It keeps nothing at a draining store, and
forgets all this when it is first met.

**Cost.** None.

**Test.** `tests/catalogue/test_tape_for_undo.py`, `test_an_unmet_rule_that_came_back_lets_a_spare_copy_go`. It failed without the fix. The
tester's script no longer shows the bug.
