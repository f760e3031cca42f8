# `rule update --lifetime 0d` said that it would erase the data

**Found by** an independent test of [a fix](erasing-without-a-question.md), by a model. It was never released.

**How it showed.** It was refused in a script, though it cancels a "delete after".

**Cause.** The new question did not leave out 0.

**Fix.** It does.

**Cost.** None.

**Test.** `tests/operations/test_erasing.py`, the last line of `test_a_new_lifetime_brings_an_erasure_forward_only_with_yes`. It failed without the fix.
