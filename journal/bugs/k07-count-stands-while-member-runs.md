# A snapshot from while the count hung did not show as old (K7)

**Found by** a review of the documented limits, by a model.

**How it showed.** The machine's folder hung, or a debugger held the counting process, while the etcd member ran on. A snapshot of `catalogue-N/` from then matched the record, if the machine went down before the count went on. Put back while a second node was down and the third behind, it could cost acknowledged writes.

**Cause.** Etcd does not wait for the count. So the last half second before a power cut was never covered either.

**Fix.** [Etcd's log lies in the machine's folder](../etcd-log.md), so the node's disk holds no vote.

**Cost.** Etcd syncs on that folder's disk. Three disks that are put back or moved together need a take-over. The count now guards that folder, and [a standby's name waits for it](folder-goes-back-while-count-stands.md).

**Test.** `test_no_snapshot_of_the_nodes_disk_takes_a_vote_back` in `tests/unit/test_etcd_member.py`, and `test_an_old_disk_does_not_vote_with_a_node_that_was_away_since` in `tests/launcher/test_returning_disks.py`.
