# Under a slow clock, "until DATE" and each undo added the lag to an end that was right

**Found by** an independent test of the fixes to clocks, by a model.

**How it showed.** A rule ended two hours after its date, and two more for each undo. [An earlier fix](clock-put-right-ends-settling.md) had bred this.

**Cause.** Those lifetimes were a date less the slow clock, so they held the lag already when it was added.

**Fix.** They are counted from `Clock.caught_up`.

**Cost.** None.

**Test.** `test_a_date_is_not_stretched` and `test_an_undo_gives_a_rule_the_time_that_it_had_left` in `tests/catalogue/test_slow_clock.py`. Only the reproducing script covers a rule that is stated through the API.
