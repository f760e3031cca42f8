# With a million open windows, an outage stopped all erasures

**Found by** an independent test of scale, by a model.

**How it showed.** The expirer's transaction timed out again and again, and the status was well.

**Cause.** One transaction read the clock and moved every open window, so the gap was found again after each timeout.

**Fix.** Windows run on a clock of their own: the wall clock less the sum of the gaps, which is one row. Nothing else is changed after a
gap.

**Cost.** `erasures.due` is on that clock in the stage `window`, so SQL that reads it must add `unwatched()`.

**Test.** `tests/catalogue/test_windows.py`, `test_an_outage_changes_no_erasure_so_their_number_does_not_matter`. It failed without the fix.
The reproducing script no longer shows the bug.
