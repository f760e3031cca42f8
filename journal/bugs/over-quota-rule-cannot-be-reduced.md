# An account over its limit could not reduce a rule whose container had an empty dataset

**Found by** an independent test of rules, by a model.

**How it showed.** Going from two copies to one got 409.

**Cause.** The change chose stores for the empty dataset too, and even no bytes do not fit a limit that is passed.

**Fix.** A change leaves such a dataset as it was: it gets its stores with its first file.

**Cost.** None.

**Test.** `tests/catalogue/test_answers_to_changes.py`, `test_an_account_over_its_limit_can_reduce_a_rule_that_has_an_empty_dataset`. It failed without the fix.

**Tried or weighed.** Letting no bytes fit everywhere would accept new rules at stores where the account has no quota at all.
