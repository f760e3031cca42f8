# A former primary's old disk rejoined with a hole in its history

**Found by** an independent test of old and empty disks, by a model.

**How it showed.** With a backup folder, a snapshot from before a power cut was put back. It streamed at once, later led, and lacked 20 of 20 rules.

**Cause.** With a backup, etcd's mark was waived for any disk. But a primary's snapshot first runs crash recovery, which wrote a checkpoint just where
the real recovery had. So the next timeline linked up.

**Fix.** The waiver is only for a standby's disk. A former primary's must reach its mark, and also the fork in etcd's history, since a mark is gone
after a week away.

**Cost.** A former primary whose slot has overflowed is cloned, and does not catch up from the backup. A hole that 0.4 let in cannot be seen
afterwards, so the upgrade steps say to clone such a node.

**Test.** `test_a_former_primarys_disk_rejoins_only_if_it_has_all_that_it_wrote` in `tests/launcher/test_trusting_disks.py`.
