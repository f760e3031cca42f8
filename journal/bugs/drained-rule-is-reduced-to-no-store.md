# A rule that a drain had moved could be reduced to words that match nothing

**Found by** an independent test of rules, by a model.

**How it showed.** The answer was 200, and the rule said `A\(A)`.

**Cause.** A narrowed expression was not checked, since its stores may have gone.

**Fix.** It must name some store, present or removed.

**Cost.** None.

**Test.** `tests/catalogue/test_answers_to_changes.py`, `test_a_drained_rule_cannot_be_narrowed_to_no_store`. It failed without the fix.
