# A lifetime that was given while the clock was ahead ends late by as much

**Fixed.** Every wait now runs on [one clock](../one-clock.md), so no date need be moved. Tests: `tests/catalogue/test_clock.py` and `tests/faults/test_clock.py`. The rest of this page is as of its time.

**Found by** the project's own [fault tests](../fault-testing.md).

**How it showed.** A rule was given an hour while the clock was two hours ahead. Once the clock was put right, it had three hours left.

**Cause.** A lifetime is stored as the date of its end.

**Why it stayed.** The fix would be to move such dates back with the clock. But the catalogue sees the same when a right clock is wrongly put back. The dates
would then be too early once that is mended, and data would go before its time. Nor does a row say whether its user gave a duration or a date. Late is the safe side.
For the same reason, after a fast clock that had been believed is put back, lifetimes are [dated by it for another hour](clock-put-right-ends-settling.md).

**Test.** `tests/faults/test_clock.py`, `test_a_lifetime_given_under_a_fast_clock_is_no_longer_for_it`, an expected failure.
