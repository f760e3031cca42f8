# A mover that could not reach a tape store kept the work that needed it

**Found by:** an independent test of storage and transfers, by a model

**How it showed:** The rule stayed STUCK, though the other mover reached the store.

**Cause:** Leases moved only when a mover was blind to the destination.

**Fix:** A mover says in its heartbeat that it is unfit for the destinations that recall from a tape to which it is blind. All movers
treat that as blindness, so the lease does not come back while the cut lasts.

**Cost:** A new word in heartbeats.

**Test:** `tests/transfers/test_other_sources.py`, `test_a_mover_that_is_cut_from_a_tape_store_gives_up_the_stores_that_need_it`. It
failed without the fix, and the reproducing script no longer shows the bug.
