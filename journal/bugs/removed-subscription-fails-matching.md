# Removing a subscription failed the matching of new collections

**Fixed.**

**Found by** an independent test, by a model, which saw it once: the matching of a new collection was set aside for a foreign key of `matches`.

**Cause.** The evaluator read the subscriptions, one was removed, and its match was then inserted. That failed the transaction, with the matches of all other subscriptions, until it was tried again.

**Fix.** The insert first locks the subscriptions as the foreign key would, and leaves out those that have gone.

**Cost.** One look-up for each batch.

**Test.** `test_a_subscription_that_is_removed_during_the_matching_holds_up_no_other` in `tests/catalogue/test_subscriptions.py`. It failed without the fix.
