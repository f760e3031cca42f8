# An erasure during a leap took the leap off its rules' lifetimes

**Fixed.** Every wait now runs on [one clock](../one-clock.md), and the corrections below are gone. Tests: `tests/catalogue/test_clock.py` and `tests/faults/test_clock.py`. The rest of this page is as of its time.

**Found by** an independent test of the fixes to clocks, by a model.

**How it showed.** After the undo, a rule for an hour was gone with no word, and one for three hours had one left.

**Cause.** The moment from which the remaining time is counted came from the primary's clock alone.

**Fix.** It is the trusted time, if the two differ by over a minute.

**Cost.** A rule may lose that minute. If the leap proves right, it gains the leap.

**Test.** `test_an_undo_gives_a_rule_the_time_that_it_had_left` in `tests/catalogue/test_slow_clock.py`.
