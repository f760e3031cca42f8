# A growing dataset stayed stuck at one limit, though another had room

**Found by** an independent test of rules and quota, by a model.

**How it showed.** It outgrew 25 kB at A and never moved to B, where the account had 1 GB.

**Cause.** The evaluator's retry took the whole dataset as paid at its store.

**Fix.** The retry counts too. If some datasets of a container fit nowhere, the others still move.

**Cost.** A rule that is not OK has its files counted whenever it is planned again under a finite limit, for up to 15 s. A stuck one that is too large for that is then [counted apart](stuck-on-own-copies.md).

**Test.** `tests/catalogue/test_what_is_paid.py`, `test_a_dataset_that_outgrows_one_limit_moves_under_another`. Seen to fail without the fix. The script that showed it now passes.
