# A rule that a drain had left stuck did not go on when one of its heirs came free

**Found by** an independent check of a record of clients' calls, by a model.

**How it showed.** Other rules kept its file at both heirs. One of them was removed, and 100 s later the rule still waited for the other heir.

**Cause.** The notes of its clashes outlived the other rule's lock. With every heir noted, the planner kept the last one that it had tried.

**Fix.** When a store comes free for a file, the rules that wait there forget their notes of it.

**Cost.** If other files still clash there, the rule is placed and walked once more.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_a_stuck_rule_goes_to_whichever_heir_comes_free`. Without the fix it failed for the heir that was tried first.
