# A replaced cluster deleted while it reached no claimed store

**Found by** the writer of the claims, and reproduced, by a model.

**How it showed.** The only claimed store hung. The old cluster deleted a file at a store that the backup had closed for writing and deletion.

**Cause.** After 10 s, silence counted as "no notice". An earlier argument that no fix exists assumed that deletion must go on through any outage of other stores, which nothing promises.

**Fix.** A deletion needs its own store's answer, and the successor [claims closed stores too](../markers.md#the-invariant). A store that a backup lacks is claimed when the successor adds it.

**Tried first.** A store that was ever closed waited for the word of others. That [let one store stop all deletion](one-down-store-stops-all-deletion.md).

**Test.** `tests/audit/test_renewed_markers.py`, `test_a_replaced_cluster_deletes_nothing_while_the_claimed_stores_are_silent`.
