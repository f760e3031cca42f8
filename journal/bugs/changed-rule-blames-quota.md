# Just after its owner had mended a stuck rule, it was stuck for "quota" that nothing lacked

**Found by** an independent test of rules, by a model.

**How it showed.** Until the evaluator had walked its files, the rule was STUCK, though its account had no limit.

**Cause.** The change cleared the rule's reason at once. Its unplaced locks stayed until the walk, and got the default text.

**Fix.** While a rule with no such reason is being walked, its unplaced locks count as on their way.

**Cost.** None.

**Test.** `tests/catalogue/test_answers_to_changes.py`, `test_a_stuck_rule_that_was_mended_does_not_blame_its_quota`. It failed without the fix.
