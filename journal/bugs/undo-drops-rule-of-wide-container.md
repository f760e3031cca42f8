# An undo lost the rule of a very wide container

**Found by** an independent test of scale, by a model.

**How it showed.** The rule was refused for its 304,000 datasets, the erasure was cancelled, and the tape copies were deleted.

**Cause.** A rule that came back was checked like a new one.

**Fix.** It is stored with no plan, and the evaluator places its datasets. One that kept everything together gets its old stores, which the
erasure now remembers.

**Cost.** It has no quota reserved, so it may come back stuck.

**Test.** `tests/catalogue/test_twins.py`, `test_an_undo_gives_back_the_rule_of_a_container_that_has_grown_too_wide`. It failed without the
fix. The reproducing script no longer shows the bug.
