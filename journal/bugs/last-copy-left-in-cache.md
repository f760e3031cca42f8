# When the last rule ends, the last copy is left in a cache

**Found by** an independent test of the core, by a model.

**How it shows.** Eight files had a rule at tape, and a cache kept them from an earlier rule. When the tape's rule was removed, the tape copies were deleted. The cache
could then evict none of them, and a new rule for it stayed stuck. No file is lost. 0.2 does the same.

**Cause.** `sparing.spare` leaves out cached replicas but counts them as available, so the one copy outside a cache is the spare one.

**Fix.** `sparing.staying` alone says which copies may be the one that stays: those outside the caches, else those that a cache keeps, else those that it has given up.
The reaper, the payers, the drain and `replica release` ask it, and `counting.sql` and `check.sql` sort in the same way. Among equals any one may still go, so a closed store holds nothing up.

It needs no knowledge of the stores, since every unlocked copy at a cache now has a `cached_at`. One that was evicted, purged, released or never locked has `EVICTED` there.
Marking only evictions was not enough: after `--purge` both copies were spare, and the tape's could go first. The upgrade marks old ones, and moves the held bytes.

A drain's own rule would have been met by the cached copy, so it leaves the caches out of its destination unless there is nothing else.

**Left as it is.** If a file's only rule is at a cache, its other copies go, as that rule asks. The copy there is then its last.

**Test.** `tests/transfers/test_last_copy_and_caches.py`, and `test_the_last_copy_outside_a_cache_stays` in `tests/unit/test_dooming.py`.
