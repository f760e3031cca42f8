# After a take-over, a drain still took its store for dead

**Found by** a model that compared a take-over with a restore.

**How it showed.** A store is drained with `--dead`, comes back, and the drain is cancelled. The survivor of a lost site lacks that last write. Its drain then forgets the replicas at a store that lives.

**Cause.** Only restores called `doubt_deaths`.

**Fix.** A take-over that may lack writes does too, and leaves an event for each store.

**Test.** `test_a_survivor_that_may_lack_writes_believes_no_store_dead` in `tests/launcher/test_take_over.py`.
