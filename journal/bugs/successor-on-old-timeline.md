# The successor that a primary without a disk named was never promoted

**Found by** an independent test of failover, by a model.

**How it showed.** A new primary lost its disk before any node had followed it. The catalogue stayed down with two sound disks.

**Cause.** Patroni also wants a candidate in its `failsafe` key, and on the latest timeline in `history`.

**Fix.** The transaction that names the successor drops the first, and cuts the second back to the successor's timeline. Neither
standby had the later one, so nothing was acknowledged on it. It also notes that the disk is given up (`ha/giving_up.py`): if that
came back, as with a late mount, PostgreSQL would take its history for the successor's.

**Cost.** That timeline's number is used again. The backup uses a timeline only after a commit on it was confirmed.

**Test.** `tests/launcher/test_returning_disks.py`,
`test_the_old_primary_leads_again_if_the_new_one_loses_its_disk_before_any_standby_follows`. Seen to fail without the fix. The
reproducing script is clean.
