# A full cache took no copy while an unrelated store was away

**Found by:** an independent test of the connectors, by a model

**How it showed:** The rule stayed REPLICATING, and nothing was deleted.

**Cause:** The oldest replicas were evicted though their only witness was away, and their deletions counted as room.

**Fix:** Such replicas are passed over, and go to the back if they fill a page. A deletion that waits for a store that is away does not
count as room.

**Cost:** Each eviction reads up to 500 files. Replicas that went to the back are kept longer than their use warrants.

**Test:** `tests/transfers/test_space.py`, `test_a_cache_passes_over_replicas_whose_witness_is_away`. It failed without the fix, and
the reproducing script no longer shows the bug.
