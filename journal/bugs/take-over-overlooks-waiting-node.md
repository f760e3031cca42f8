# A take-over was refused on the sound node, and accepted on the stale one

**Found by** an independent test of old and empty disks, by a model.

**How it showed.** The sound node waited to compare its disk. It then gave that up, with 20 of 20 rules.

**Cause.** Only a running PostgreSQL counted as another node.

**Fix.** [A node that waits answers too](../waiting-nodes.md). The take-over is refused if one that is up is ahead, and names it. A standby that is
behind no longer keeps a waiting node from taking over.

**Cost.** None measured.

**Test.** `test_a_node_takes_over_only_if_none_that_waits_is_ahead_of_it` in `tests/launcher/test_trusting_disks.py`.
