# A cache that was full of unwanted replicas refused every upload

**Found by:** an independent test of the connectors, by a model

**How it showed:** "CACHE has 0 B free", and nothing was evicted.

**Cause:** Only the mover asked for eviction.

**Fix:** An upload that its quota allows and the cache has no room for starts an eviction. Kestrel's own route tries again for 5 s and
then answers 503; Rucio's answers 503 at once.

**Cost:** Such a call takes up to 5 s.

**Test:** `tests/operations/test_caches.py`, `test_a_full_cache_makes_room_for_an_upload_and_refuses_what_cannot_fit`. It failed
without the fix, and the reproducing script no longer shows the bug.
