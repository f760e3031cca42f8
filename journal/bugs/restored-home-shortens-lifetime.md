# A restored home took its outage off its rules' lifetimes

**Found by:** an independent test of changes across cells, by a model.

**How it showed:** After a lost cell was restored, a plain dataset's rule ended 50 s later, and a spread one's did not.

**Cause:** Mending takes the deadlines from the part that came furthest, whose clock ran on.

**Fix:** Mending adds the time that the home has not counted since each deadline was set. That covers clauses and datasets' lifetimes too, and a repeat adds nothing.

**Cost:** One more statement for each such deadline in a restore.

**Test:** `cells/test_mending.py`, `test_a_home_that_went_back_loses_none_of_its_lifetimes_to_the_outage`. It failed without the fix.
