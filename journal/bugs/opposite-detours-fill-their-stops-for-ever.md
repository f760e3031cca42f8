# Two rules that go opposite ways through two stops block each other for ever

**Fixed.**

**Found by:** an independent test of daily operations, by a model

**How it showed:** Two rules went opposite ways through the same two small stops, and no file crossed in 130 s.

**Cause:** Each filled its first stop, and waited for the other. Copies that had begun were also given up when the way on filled, and then made again.

**Fix:** A copy that has begun is finished. Of the files that are then stuck at full stops, those give way that wait for a store of a lower id. Every ring has such a step.

**Cost:** Those files cross their first link again, and both rules are stuck for some seconds.

**Test:** `tests/transfers/test_full_stops.py`, `test_files_that_go_opposite_ways_through_two_full_stops_all_arrive`. It failed without the fix.

**Also weighed:** Reserving the whole way needs reservations that all cells share, and the way is found anew at each hop.
