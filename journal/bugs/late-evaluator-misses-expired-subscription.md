# A dataset that was made before a subscription's end got no rule if the evaluator came later

**Found by** an independent test of the fixes to clocks, by a model.

**How it showed.** The evaluator was paused past that end. Extending the subscription did not help. Version 0.2 did the same.

**Cause.** The end was compared with the time of the look, and the dataset then left the queue.

**Fix.** It is compared with the time at which the dataset was made or changed, as for an inactive subscription.

**Cost.** The match waits, and is listed, until the subscription is extended or removed.

**Test.** `test_a_subscription_takes_what_was_made_before_its_end_whenever_that_is_looked_at` in `tests/catalogue/test_slow_clock.py`.
