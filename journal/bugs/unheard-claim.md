# A replaced cluster deleted while it reached no claimed store

**Found by** the writer of the claims, and reproduced, by a model.

**How it showed.** The only claimed store hung. The old cluster deleted a file at a store that the backup had closed for writing and deletion.

**Cause.** After 10 s, silence counted as "no notice". An earlier argument that no fix exists assumed that deletion must go on through any outage of other stores, which nothing promises.

**Fix.** A deletion needs its own store's answer. The catalogue numbers each opening and closing for writing. A store that was ever closed also needs the answer of one that has been open since before that, and so is open in every backup that has it closed; or else of all others. A store that a backup lacks is claimed when the successor adds it.

**Cost.** Deletion at such a store waits while all those stores are silent. Nothing is known of the time before the upgrade, so every older store counts as once closed: of two such stores, neither deletes while the other is down and still switched on.

**Test.** `tests/audit/test_renewed_markers.py`, `test_a_replaced_cluster_deletes_nothing_while_the_claimed_stores_are_silent`.
