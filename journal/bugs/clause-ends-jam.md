# One rule stopped the ending of clauses for every account

**Found by** an independent test of rules, by a model.

**How it showed.** A clause of the greatest length had a twin, and the expirer failed on it for ever.

**Cause.** Rewording added two characters, and every reading of an expression applied the limit.

**Fix.** The limit on length applies only to what a user has just typed, and accepted text may nest eight brackets deeper.

**Cost.** None.

**Test.** `tests/catalogue/test_twins.py`, `test_a_clause_ends_although_the_rest_is_a_twin_of_the_greatest_length`. It failed without the
fix. The reproducing script no longer shows the bug.
