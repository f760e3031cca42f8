# Rules left a cache for one failure, and moved to caches with no room

**Found by** a model that read the code.

**How it showed.** In tests only: one failed copy at a cache made its rule move, and a rule moved to a cache that was full of locked files.

**Cause.** A cache always looks full, so any failure there passed for a lack of room, and a lack of room never counted against one.

**Fix.** A rule leaves a cache only once the mover has found that it can evict no more, and moves to one only if it can evict enough.

**Cost.** The sizes of up to 10,000 cached files are read for each move. Datasets of a container with over 100,000 still take any cache for a refuge.

**Test.** `tests/transfers/test_leaving_stores.py`, `test_one_failure_at_a_cache_is_not_taken_for_a_lack_of_room` and `test_a_rule_moves_to_a_full_cache_only_if_that_can_evict_enough`. Seen to fail without the fix.
