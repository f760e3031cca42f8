# A subscription that was made inactive missed collections from before that

**Found by** an independent test of subscriptions, by a model, as a lead from reading.

**How it showed.** A dataset was made while the evaluator was behind, and the subscription was then made inactive for a while. The dataset never got its rule.

**Cause.** Collections were matched against the subscriptions that were active when the evaluator came to them.

**Fix.** A subscription notes when it became inactive, and still takes what was offered before. The match then waits, as its others do.

**Cost.** A column.

**Test.** `tests/catalogue/test_nothing_missed.py`, `test_a_subscription_takes_what_was_made_before_it_became_inactive`. Seen to fail without the fix.
