# A cache whose disk filled before its capacity never evicted

**Found by:** an independent test of transfers, tape and caches, by a model

**How it showed:** A rule was stuck on "No space left on device" beside 18 replicas that could go.

**Cause:** Only the books could ask for an eviction.

**Fix:** From a task's third refusal, and at each one in the next 10 minutes, the cache evicts the file's size whatever its books say. Such
a refusal is then no failure. Only a cache with nothing to evict is marked as full.

**Cost:** Each copy to such a cache is refused once and waits 2 s. A cache whose disk is filled by others is emptied bit by bit.

**Test:** `tests/transfers/test_cache_room.py`, `test_a_cache_whose_disk_is_full_before_its_books_evicts`. It failed without the fix, and
the reproducing script no longer shows the bug.
