# After another order lapsed, an older lifetime ended a rule that its owner had been given since

**Found by** an independent test of erasures and rules, by a model.

**How it showed.** A dataset had a lifetime, and its owner was then given a tape rule on it. An administrator's erasure ended that rule and lapsed. The lifetime then ended the rule, and all copies went.

**Cause.** A rule that comes back gets a new row, which did not say when it had passed to its account. That did no harm until a lifetime could outlast another order, so [that fix](lapsed-erase-forgets-lifetime.md) bred this.

**Fix.** The new row gets the old one's `gained`.

**Cost.** None.

**Test.** `tests/catalogue/test_several_orders.py`, `test_a_rule_that_comes_back_is_still_newer_than_the_lifetime_before_its_gift`.
