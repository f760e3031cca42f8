# One replica that a cache cannot delete stops its evictions

**Found by:** an independent test of the fixes to caches and placement, by a model.

**How it showed:** Another account's rule stayed replicating beside 19 replicas that could have gone.

**Cause:** A deletion that keeps failing at the cache counts as room on its way, with no limit on its age.

**Fix:** It counts for 10 s, like one that waits for a witness. So that a cache which can delete nothing is not emptied, one that has failed
over a tenth of its bytes is tried with more replicas only at growing intervals.

**Cost:** A cache that fails all deletions for a while gives up a tenth of its replicas that it could have kept, and then a few every 5 minutes.

**Test:** `tests/transfers/test_cache_room.py`, `test_replicas_that_a_cache_cannot_delete_neither_stop_it_nor_empty_it`. It failed without
the fix, and the reproducing script no longer shows the bug.
