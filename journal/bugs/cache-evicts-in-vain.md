# A cache was emptied for a file that could not fit

**Found by:** an independent test of the connectors, by a model, as a lead

**How it showed:** From reading, and then in the test.

**Cause:** The file was compared with the capacity, and not with what could be freed. A cache that may not delete gave replicas up too.

**Fix:** Nothing is evicted for a file that is larger than the free, going and cached bytes together, or while the cache may not delete.

**Cost:** A query that reads cached replicas until they add up to the largest file.

**Test:** `tests/transfers/test_cache_room.py`, `test_a_cache_gives_up_nothing_in_vain`. It failed without the fix.
