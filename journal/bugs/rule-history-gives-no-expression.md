# The stock client's rule history gives a false `rse_expression`

**Open.** No fix has been tried.

**Found by** an independent test of the manual, by a model.

**Harm:** wrong answer. It is mild.

**Promise:** C10. `docs/rucio.md` lists rules' history as working, and names no difference.

**Takes:** plain use of `list_replication_rule_full_history`.

**Expected:** `A_DISK|B_DISK` for the rule as stated, and `B_DISK|C_DISK` for the rule as it ended, after a move.

**Got:** `2 of A_DISK|B_DISK` both times. That is no expression, and the move is missing. Whoever states a removed
rule again from its history gets the stores from before the move.

**Cause:** `history` in `catalogue/policy/rules.py` takes the prose of the event `rule.added`, and repeats it for the
rule's end. `list_past_rules` in `api/routes/policy/rule_changes.py` sends that as the expression.

**Repeated:** 2 of 2. The control (the expression is read from the rule itself) passed.

**Test.** `tests/known/users/rule-history-gives-no-expression.py`, which is expected to fail.
