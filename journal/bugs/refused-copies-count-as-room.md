# A cache whose disk is full stops evicting

**Found by:** an independent test of the fixes to caches and placement, by a model.

**How it showed:** At a stand-in for XRootD, eviction stopped after 30 to 36 of 60 replicas, and copies were refused every 2 s
while all was said to be well.

**Cause:** Each refusal leaves a short leftover, whose task counts as room on its way with the file's whole size.

**Fix:** Only a new task counts by its bytes. For those that were put off, the files are read, and each replica that is about to go counts
once. When the cache itself has refused a copy, only replicas that were once verified count, since a leftover may hold next to nothing.

**Cost:** Those files are read at each request for room, until they add up to what is wanted. A cache whose disk is full may give up more than
it needs, as leftovers take some of the room that it makes. In the reproducing script it gave up just the 60 replicas that were needed.

**Test:** `tests/transfers/test_cache_room.py`, `test_what_failed_copies_left_counts_for_no_more_room_than_it_takes`. Both cases failed without
the fix: the same tasks also passed for room in the books.
