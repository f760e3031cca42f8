# A drain did not name a rule that had come back

**Found by** an independent test of the fixes to undo and drains, by a model.

**How it showed.** The rule rightly kept its old copy until it had the new. The drain called that "deleting", and not blocked.

**Cause.** The drain knew only of locks, and this copy is kept by a former lock.

**Fix.** The drain asks what the reaper asks, and names the rule.

**Cost.** None.

**Test.** `tests/catalogue/test_undo_model.py`, `test_a_drain_names_the_rule_that_came_back_and_still_keeps_a_copy`.
Seen to fail without the fix. The reproducing script no longer shows the bug.
