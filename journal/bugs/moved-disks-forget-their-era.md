# Three disks that moved to new folders after a take-over were shunned

**Found by** an independent test of catalogue nodes, by a model, as a lead from reading.

**How it showed.** The three served as era 0. Every API machine that had met the take-over refused to use them.

**Cause.** A node's era was only in its machine's folder.

**Fix.** A folder that has never run Patroni takes the era from the settings on its disk, if the operator has vouched for that disk or another node is of the same era.

**Tried first.** Believing any disk at the start. Another catalogue's disk in a replacement could then have made the two sound nodes give theirs up.

**Cost.** None. Since [etcd's log has moved](../etcd-log.md), three such disks go on by a take-over.

**Test.** `test_three_disks_that_move_to_new_folders_go_on_in_a_later_era` in `tests/launcher/test_take_over.py`.
