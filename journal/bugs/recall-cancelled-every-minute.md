# A recall that stood in for a failing disk was cancelled every minute

**Found by:** an independent test of storage and transfers, by a model

**How it showed:** A recall of 90 s was made five times in 300 s, and no file arrived.

**Cause:** No copy tried the sick disk, so its breaker reset, and the route turned back to it.

**Fix:** Tasks whose recall begins move to a flow that shuns the failing disks and the sick tapes. A disk that was only down or slow
still takes over when it returns.

**Cost:** Files whose recall has begun wait for it, even if the failing disk is really mended.

**Test:** `tests/transfers/test_other_sources.py`, `test_a_recall_outlasts_the_breaker_of_the_disk_for_which_it_stands_in`. It failed
without the fix, and the reproducing script no longer shows the bug.
