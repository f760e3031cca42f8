# A rule left a closed store for one that no link reached

**Found by** an independent test of the fixes to transfers, by a model.

**How it showed.** It stayed stuck there after the first store had opened again.

**Cause.** The rule was placed again with no look at the links. That was so for sick stores already, and [leaving closed ones](rule-stays-at-closed-tape.md) widened it.

**Fix.** It also avoids the stores that its waiting files cannot reach.

**Cost.** None.

**Test.** `tests/transfers/test_unwilling_stores.py`, `test_a_rule_leaves_a_closed_store_for_none_that_its_files_cannot_reach`.
