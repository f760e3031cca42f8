# A store that a restore kept under another name held on to its rules

**Fixed.**

**Found by:** an independent test of restores, take-overs and access, by a model. [A fix](closed-cell-0-stays-closed-after-store-removal.md) had caused it.

**How it showed:** B was drained, removed and added again, and cell 0 was then restored alone. A two-copy rule stayed OK on a copy at `B_FORMER_2` that was gone, and its real second copy was deleted. No drain moved the rule.

**Cause:** The sweep after a change to a store places again the rules whose words matched it before. It took the name for one that never changes, so no rule's words had matched.

**Fix:** It tries both names.

**Cost:** None.

**Test:** `test_rules_leave_a_removed_store_that_is_kept_under_another_name` in `tests/cells/test_mending.py`. Both cases failed without the fix. The find's script passes.
