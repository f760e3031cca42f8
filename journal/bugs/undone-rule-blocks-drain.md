# An unmet rule that came back kept spare copies from a drain

**Found by** an independent test of the fixes to deletion and erasure, by a model.

**How it showed.** A rule for a store that was down kept its files at a draining store where it had never been.

**Cause.** The fix for moving rules took every unmet rule for one, made no exception for drains, and never forgot.

**Fix.** A rule keeps only the copies that it [had locked](undo-guesses-former-locks.md).

**Cost.** None.

**Test.** `tests/catalogue/test_tape_for_undo.py`, `test_an_unmet_rule_that_came_back_lets_a_spare_copy_go`. It failed without the fix. The
reproducing script no longer shows the bug.
