# The stock client's rule history gives a false `rse_expression`

**Found by** an independent test of the manual, by a model.

**How it showed.** `list_replication_rule_full_history` gave `2 of A|B` as the expression, also for the end of a rule that had been moved to `B|C`.

**Cause.** The words of the event `rule.added` were sent as they were, and repeated for the rule's end.

**Fix.** `policy/past_rules.py` reads the clauses back from those words, and follows `rule.changed`. So it is right for the events of earlier releases too.

**Cost.** None. The account is still the one that stated the rule.

**Test.** `tests/cells/test_rule_routes.py`: `test_the_history_has_a_rules_expression_as_it_began_and_as_it_ended`.
