# A drain took the copy that another rule had yet to leave

**Found by** an independent test of drains, by a model. Version 0.4 has it too.

**How it showed.** One rule had its copy at C, and another's was being moved from E to a store that was down. C was drained to E. The copy at C was deleted, which left one for both rules.

**Cause.** A store that a rule was leaving counted as free, unless that rule was [making way](k53-order-of-heirs-sticks-rule.md).

**Fix.** `making_way.being_vacated` bars it for any rule's move, until the next copy is made. An exception for a rule that was itself stuck in a drain [merged copies too](drain-merges-with-rule-stuck-in-drain.md).

**Cost.** The drained rule is stuck meanwhile, and goes on at its next try, within 2 minutes.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_a_drain_takes_no_copy_that_another_rule_has_yet_to_leave`.
