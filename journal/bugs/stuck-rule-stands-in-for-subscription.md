# A stuck or paused rule stood in for a subscription's

**Found by** a model that tested 0.6.

**How it showed.** The account had a rule in the same words that could not be met. The subscription made none, then or after that rule was removed.

**Cause.** A list of conditions judged the twin as good, and lacked these two. No list can cover what its owner does later.

**Fix.** Only the subscription's own rule counts (`Rule.fulfils`). Beside any other, it makes one with `&*` after its expression.

**Cost.** A second rule, with its locks and their quota. A twin that stood in under an earlier release stays the only rule, until `is_new` is set.

**Test.** `tests/catalogue/test_twins.py`, `test_a_twin_stands_in_only_if_the_same_subscription_made_it_as_good`.
