# Retries that hung on a dead pool held every slot

**Found by:** a full CI, in which `test_copies_that_hang_for_a_dead_pool_give_way_to_the_others` timed out. A model then traced it, and saw it in 3 runs of 24.

**Cause:** A hanging copy gave way only if the head of the queue had failed less often. Untried files waited behind further retries.

**Fix:** A copy that has failed before gives way to whoever waits, and so do the idle copies of a task in which one has given way. While its link moves, a copy is still given the time that its destination's queue may take.

**Cost:** More copies are stopped by the clock. On a wholly stalled link, retries end at 14 and 28 s, and not at 30.

**Test:** `tests/unit/test_dead_pool.py`, in virtual time.
