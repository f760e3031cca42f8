# Two rebalances sent a dataset's two copies to one store

**Fixed.**

**Found by:** an independent test of rebalancing, pauses and stops, by a model

**How it showed:** Two rules kept a dataset at two stores. Both stores were rebalanced, one straight after the other, and both rules were given the same third.

**Cause:** The plan went by the files' locks, which follow a rule's new choice only once the evaluator has walked it.

**Fix:** It also goes by the choices of every rule that locks the files. The start takes those rules' rows and looks again, so of two at once, one is refused. A dataset also stays while a drain is moving another of its copies, which merged them likewise.

**Test:** `tests/transfers/test_steering_crossed.py`, `test_two_rebalances_in_a_row_do_not_merge_two_copies`. It failed without the fix.
