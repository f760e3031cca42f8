# Under a slow clock, a rule that ended sooner stood in for a subscription's

**Fixed.** Every wait now runs on [one clock](../one-clock.md), and the corrections below are gone. Tests: `tests/catalogue/test_clock.py` and `tests/faults/test_clock.py`. The rest of this page is as of its time.

**Found by** an independent test of the fixes to clocks, by a model.

**How it showed.** A rule with five minutes left stood in for one of two hours.

**Cause.** The wanted end was counted from the slow clock, though a new rule's is not.

**Fix.** Both are counted from `Clock.caught_up`.

**Cost.** None.

**Test.** `test_a_rule_that_ends_sooner_by_the_trusted_time_does_not_stand_in` in `tests/catalogue/test_slow_clock.py`.
