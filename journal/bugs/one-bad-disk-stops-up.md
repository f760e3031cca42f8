# One unreadable disk stopped the whole machine (KH1)

**Found by** an independent test of failover, by a model.

**How it showed.** With one empty `pg_control`, `kestrel up` ended, and stopped the two sound nodes and the API.

**Cause.** The disk check raised an error for a disk that it could not read, and three failures of any program ended a start.

**Fix.** Such a disk is left alone until another node leads this machine's own catalogue. It is then set aside and cloned.
Meanwhile it counts as lost, so a successor can lead. Once a node has joined, its Patroni's failures end no start.

**Cost.** None.

**Test.** `tests/launcher/test_returning_disks.py`, `test_the_catalogue_starts_although_one_disk_cannot_be_read`. Seen to fail
without the fix. The reproducing script is clean.
