# A rule whose container had outgrown planning jammed a drain

**Found by:** an independent test at scale, by a model

**How it showed:** A rule on 1.2 million datasets never left the store, and kept another account's rule from being OK.

**Cause:** It was placed again in one transaction, and the sweep of the store waited for that. Its walk, too, was queued in one
statement.

**Fix:** A rule on over 100,000 collections is only marked, and the evaluator places each dataset again as the walk meets it. One
with grouping ALL chooses from its own totals. A container of over 20,000 is walked in pages. A rule that still fails is [set
aside](work-set-aside.md): the sweep goes on, but that rule is not OK and the drain not done.

**Cost:** Such a rule reserves no quota for its move, and is walked even if nothing of it moves.

**Test:** `tests/catalogue/test_wide_containers.py`, `test_a_large_rule_leaves_a_store_in_parts_and_keeps_apart_from_others` and
the three beside it. The reproducing script no longer shows the bug.
The test that is named was seen to fail with the fix taken out.
