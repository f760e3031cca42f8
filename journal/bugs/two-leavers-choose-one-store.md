# Two rules that left two drained stores chose the same third

**Found by** a reading of the code, by a model.

**How it showed.** Two erasures were undone one just after the other, and their rules went to one store. So did two live rules, if one placed each file alone.

**Cause.** A rule that had chosen its new store and had no locks there yet was not seen: by one that came back, unless the same undo stated both, nor by one
that places each file alone, unless the same transaction evaluated both.

**Fix.** The former locks of a rule that is back are put down to that rule, so its choice is looked up. The evaluator reads the choices of all rules above
the files that it moves.

**Cost.** One more statement in such an evaluation. While a neighbour has yet to choose, or could come back, such evaluations take turns with it and with each
other. A rule beside one that places each file alone reads its files twice.

**Test.** `tests/catalogue/test_copies_stay_apart.py`, `test_rules_of_two_erasures_that_leave_two_drained_stores_keep_apart` and `test_two_rules_that_choose_at_the_same_moment_keep_apart`.
Seen to fail without the fix.
