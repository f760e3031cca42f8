# Two restores of one backup each deleted the other's last copy

**Found by** an independent test of the known losses, by a model.

**How it showed.** The second found its markers gone. After `kestrel audit accept`, both ran and deleted.

**Cause.** A notice was left only for the backup's own marker.

**Fix.** Whoever marks a store, or renews its marker, lists the root and leaves a notice for every marker that is not its cluster's (`runner/notices.py`). Its own is there first, so two that race cannot both miss the other.

**Cost.** One listing of the root for each new marker. A test cluster that adds a real store for writing pauses the real cluster's deletion.

**Test.** `tests/audit/test_renewed_markers.py`, `test_every_claim_also_stops_a_cluster_that_was_restored_from_the_same_backup`.
