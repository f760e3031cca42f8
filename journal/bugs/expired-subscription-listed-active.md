# A subscription that had expired was listed as active

**Found by** a model, from reading.

**How it showed.** After its lifetime, a subscription took no new data, but its state was still `ACTIVE`. Rucio makes it `INACTIVE`.

**Cause.** The listing showed only the switch, and not the date.

**Fix.** It asks the same view as the evaluator. A new lifetime makes the subscription active again, as before.

**Cost.** None.

**Test.** `test_a_subscription_is_listed_as_inactive_while_it_has_expired` in `tests/api/test_true_answers.py`, which failed without the fix.
