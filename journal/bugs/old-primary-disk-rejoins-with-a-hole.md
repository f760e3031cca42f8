# A former primary's old disk rejoined with a hole in its history

**Found by** an independent test of old and empty disks, by a model.

**How it showed.** With a backup folder, a snapshot from before a power cut was put back. It streamed at once, later led, and lacked 20 of 20 rules.

**Cause.** With a backup, etcd's mark was waived for any disk. But a primary's snapshot first runs crash recovery, which wrote a checkpoint just where
the real recovery had. So the next timeline linked up.

**Fix.** A former primary's disk must always reach the point at which the next timeline left its own, by etcd's history. That also holds once its mark
is gone, as after a week away. The mark is waived only if that point is known.

**Tried and failed.** Waiving nothing for a former primary. One that was merely long away was then cloned, which `test_catching_up.py` forbids.

**Cost.** A hole that 0.4 let in is found only by [a comparison of the nodes](hole-from-0-4-stays-in-standby.md).

**Test.** `test_a_former_primarys_disk_rejoins_only_if_it_has_all_that_it_wrote` in `tests/launcher/test_trusting_disks.py`.
