# A cache took last copies for room that it could make

**Found by:** a reading of the code, by a model

**How it showed:** In the test. Replicas were given up for a file that could not fit beside the last copies.

**Cause:** All cached bytes counted, both for eviction and in the choice of a store to move a rule to.

**Fix:** Only replicas with an available copy at another store count. For eviction that store must be in service.

**Cost:** Up to 5,000 files' states are read for each eviction. Replicas beyond those are still taken to be evictable.

**Test:** `tests/transfers/test_cache_room.py`, `test_last_copies_are_no_room`. It failed without the fix. A test of moving to a full cache had
filled that with last copies, and expected the move. It now has both cases.
