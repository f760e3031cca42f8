# A disk that was put back while its node waited passed the check

**Found by** an independent test of old and empty disks, by a model.

**How it showed.** The old disk led, or the sound standby wrote that disk's WAL over its own. 20 of 20 rules were gone from every disk.

**Cause.** The check kept what it had read at its first look. And before a promotion, a standby took WAL from any other with a higher position.

**Fix.** Each look reads the disk again. An empty disk, as between the operator's `rm` and `cp`, passed at once, so it now waits until another node
leads. A standby takes the other's WAL only if the segment that would be written again is the same on both, up to its own end.

**Cost.** Two runs of `pg_waldump` at each look of a waiting node, and a hash of at most 16 MB before some promotions.

**Test.** `test_a_node_that_waits_is_judged_by_the_disk_that_it_has_at_last` and `test_a_standby_takes_the_others_wal_only_if_that_continues_its_own`
in `tests/launcher/test_trusting_disks.py`.
