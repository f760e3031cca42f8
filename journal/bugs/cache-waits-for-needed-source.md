# One dead store stopped a cache for everyone

**Found by:** an independent test of transfers, tape and caches, by a model

**How it showed:** The cache's oldest files were wanted at a store that was down, and an unrelated rule got no file.

**Cause:** That of [two-caches-wait-for-each-other](two-caches-wait-for-each-other.md).

**Fix:** The same.

**Cost:** The same.

**Test:** `tests/transfers/test_cache_room.py`, `test_a_cache_keeps_the_source_of_a_waiting_copy_and_gives_up_others`. It failed without the
fix, and the reproducing script no longer shows the bug.
