# An outage counted against the window of a file that was released late

**Found by** an independent test of deletion, by a model.

**How it showed.** After over a minute with no expirer, the file went with its dataset, long before it had had a whole window.

**Cause.** A gap was added to the rows of `erasures`, and not to the times of release.

**Fix.** Windows run on a clock of their own: the wall clock less the sum of the gaps, which is one row. Nothing else is changed after a
gap.

**Cost.** `erasures.due` is on that clock in the stage `window`, so SQL that reads it must add `unwatched()`.

**Test.** `tests/catalogue/test_windows.py`, `test_unwatched_time_does_not_count_for_a_file_that_was_released_late`. It failed without the
fix. The reproducing script no longer shows the bug.
