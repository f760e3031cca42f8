# A password of root's that was changed under 0.4 returned with a lost catalogue's restore

**Fixed.**

**Found by:** an independent test of the fixes to restores and the upgrade, by a model

**How it showed:** Root's password was changed under 0.4, and `rucio.cfg` kept the first. The cluster was upgraded and backed up, and its catalogue was lost. After the restore the first password signed in.

**Cause:** [A restore went by the record of changes](restore-revives-roots-first-password.md), which 0.4 did not keep.

**Fix:** [Every restore makes a new password](../giving-access-back.md), and reads no record.

**Cost:** Other copies of `rucio.cfg` stop working.

**Test:** `test_a_password_whose_change_nothing_recorded_stays_out_when_the_catalogue_is_lost` in `tests/launcher/test_roots_password.py`.
