# A subscription that expired and was extended remade a removed rule

**Found by** an independent test of the fixes to subscriptions, by a model.

**How it showed.** One of two rules was made and removed, and the other waited for quota. The subscription expired and got a new lifetime, and a change of metadata made both.

**Cause.** The waiting matches of an expired subscription were deleted, with their record of the rules that they had made.

**Fix.** They wait, like those of an inactive one, and `subscription list` gives the reason. `test_matches_wait_while_their_subscription_is_inactive` had expected them to be lost, and now expects their rule.

**Cost.** They are looked at every 9 minutes until the subscription is extended or removed.

**Test.** `tests/catalogue/test_nothing_missed.py`, `test_a_subscription_that_expired_and_is_extended_brings_no_removed_rule_back`. Seen to fail without the fix.
