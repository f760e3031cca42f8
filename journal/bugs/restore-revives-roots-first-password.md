# The restore of a lost catalogue gave root its first password back

**Fixed.**

**Found by:** an independent test of restores, take-overs and access, by a model

**How it showed:** Root's password was changed, a backup taken, and the catalogue's disk lost. After the restore the first password signed in as an administrator, and the backup's did not.

**Cause:** A restore kept the password that fitted the catalogue it replaced. An empty one is founded with the first password, and a disk that was put back has an old one.

**Tried:** Weighing the backup's record of changes against `rucio.cfg`. That missed a change of which neither knew, and [those under 0.4](password-changed-under-04-returns.md).

**Fix:** [Every restore makes a new password.](../giving-access-back.md)

**Cost:** Other copies of `rucio.cfg` stop working.

**Test:** `test_a_password_that_was_given_up_since_the_backup_stays_out` in `tests/launcher/test_roots_password.py`, which was an expected failure.
