# When the last rule ends, the last copy is left in a cache (open)

**Found by** an independent test of the core, by a model.

**How it shows.** Eight files had a rule at tape, and a cache kept them from an earlier rule. When the tape's rule was removed, the tape copies were deleted. The cache
could then evict none of them, and a new rule for it stayed stuck. No file is lost. 0.2 does the same.

**Cause.** `sparing.spare` leaves out cached replicas but counts them as available, so the one copy outside a cache is the spare one.

**Why it is open.** Keeping that copy in `spare` is one line, and by reading it is not enough. None of this was built:

- An eviction only clears `cached_at`. Both copies are then spare, and the tape's may still go first. `spare` does not know which stores are caches, so `dooming` needs a preference too.
- A drain of the store that keeps the copy would wait for ever for its deletion. It must carry it away, also when its destination is that cache.
- The held copy is chosen in `payers.unlocked`, `counting.sql` and `check.sql`. All must name the copy that stays, and a migration must move the counters.
- `replica release` and the check that every spare replica is queued must know of it.

Refusing in `dooming` alone leaves either a task that is tried for ever, or none, and then nothing queues the copy again when a rule elsewhere makes it spare.

**Test.** `test_the_last_copy_outside_a_cache_stays` in `tests/unit/test_dooming.py`, expected to fail.
