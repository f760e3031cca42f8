# After a step ahead of the clock, an inactive subscription took new datasets for an hour

**Fixed.** Every wait now runs on [one clock](../one-clock.md), and the corrections below are gone. Tests: `tests/catalogue/test_clock.py` and `tests/faults/test_clock.py`. The rest of this page is as of its time.

**Found by** an independent test of the last fixes to drains and clocks, by a model.

**How it showed.** They got its rules once it was active again. [An earlier fix](leap-ends-subscription.md) had bred this.

**Cause.** A dataset's time was capped by the trusted time for both ends of a subscription, but the moment at which it became inactive was stamped by the stepped clock.

**Fix.** The cap applies only to the subscription's lifetime.

**Cost.** None.

**Test.** `test_an_inactive_subscription_takes_nothing_in_a_leap` in `tests/catalogue/test_slow_clock.py`.
