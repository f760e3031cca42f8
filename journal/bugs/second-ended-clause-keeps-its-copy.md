# When a second clause ended before the rule was met again, its copy could stay

**Found by** an independent test of [a fix](ended-clause-keeps-its-copy.md), by a model.

**How it showed.** With an upload open across both ends, 8 of 12 datasets lost their tape copy.

**Cause.** The placer looked for a store for the first ended clause too, which had been given up. The search failed, and luck chose.

**Fix.** It leaves out the earliest ended clauses, one by one, until the stores match.

**Cost.** None.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_so_it_is_for_a_second_clause_that_ends_before_the_rule_is_met_again`. It failed without the fix.
