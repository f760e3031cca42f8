# The event of a change that an outage held up comes after that of a later change

**Fixed.**

**Found by:** an independent test of several cells, by a model.

**How it showed:** A cell went away amid a call that marked a file as bad. At its return the file was marked as good. The feed and a webhook gave good, and then bad.

**Cause:** [A stranded branch's events](absent-cell-stops-others-events.md) got a place at the feed's end, a steward's round after its commit had freed its locks.

**Fix:** Each stranded branch always has a place, and the feed stops before it (migration 1580). The steward moves that place on only past transactions that it saw ended while the branch was still prepared. So it does not matter who commits the branch, or when. A place taken just before the commit would not do: a call that waits for the branch's locks may already have an earlier one.

**Cost:** While a branch is stranded, its cell's feed is about 2 s late, and needs the steward to go on.

**Test:** `tests/cells/test_stranded_branches.py`, `test_the_feed_passes_it_and_gives_its_events_once_if_it_commits`, now asserts the order. It failed without the fix.
