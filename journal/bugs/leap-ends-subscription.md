# A primary's fast clock ended a subscription for seconds, and datasets of those seconds got no rule

**Fixed.** Every wait now runs on [one clock](../one-clock.md), and the corrections below are gone. Tests: `tests/catalogue/test_clock.py` and `tests/faults/test_clock.py`. The rest of this page is as of its time.

**Found by** an independent test of the fixes to clocks, by a model.

**How it showed.** With an hour left and the primary two hours ahead, 8 and 14 of 269 datasets were missed in silence. Version 0.2 did the same.

**Cause.** The end was judged by the primary's clock alone.

**Fix.** [The dataset's time](late-evaluator-misses-expired-subscription.md) counts only as far as the trusted time has surely come.

**Cost.** In a leap that proves right, a few datasets too many may match and wait.

**Test.** `test_a_subscription_takes_what_was_made_before_its_end_whenever_that_is_looked_at` in `tests/catalogue/test_slow_clock.py`.
