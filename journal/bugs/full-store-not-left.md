# Copies that were never made kept a rule at a full or dead store

**Found by** an independent test of rules and quota, by a model.

**How it showed.** A rule that used over half of its limit stayed stuck beside an empty store.

**Cause.** Its unmet locks counted against the move, though they go in the transaction that makes the new ones.

**Fix.** If the move does not fit beside them, it is planned with their quota given back, and only what fits beside them is reserved. The evaluator gives it back before it pays.

**Cost.** Such a move is not fully reserved, so another charge can get in first and leave the rule stuck with the numbers.

**Test.** `tests/catalogue/test_what_is_paid.py`, `test_the_quota_of_copies_that_were_never_made_moves_with_the_rule`. Seen to fail without the fix. The script that showed it now passes.
