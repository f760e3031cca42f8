# A cluster's first subscription missed datasets that were being made

**Found by** an independent test of rules and quota, by a model.

**How it showed.** None of 2,000 got its rule, even with `--existing`.

**Cause.** A collection was queued only if its own statement saw a subscription.

**Fix.** It is always queued.

**Cost.** A row and a little of the evaluator's time for each new collection, also with no subscription.

**Test.** `tests/catalogue/test_nothing_missed.py`, `test_the_first_subscription_sees_a_dataset_that_was_being_made`. Seen to fail without the fix. The script that showed it now passes.
