# A write-off believed "not found" at once where a data server may be away

**Status:** it cannot happen, since [a write-off destroys nothing](../write-offs.md). The guard below, and its test, are gone.

**Found by:** an independent test of deletion, by a model

**How it showed:** An owner declared a replica bad and wrote its file off a second into a server's outage. The good bytes were
then deleted.

**Cause:** Each caller judged "not found" for itself, and this one never asked the kind of store.

**Fix:** `verification/looks.py` is the one judge. What it cannot tell raises, and refuses the write-off. The verifier's rescue
keeps up the spell of absence.

**Cost:** At such a store a write-off waits for `verify.patience` after the loss, unless the store is drained as dead.

**Test:** `tests/audit/test_write_offs.py`, `test_not_found_at_a_cluster_permits_a_write_off_only_once_it_has_lasted`. Seen to
fail without the fix. The reproducing script is clean.
