# A password of root's that was changed under 0.4 returns with a lost catalogue's restore

**Known issue (loss).** With such a `rucio.cfg`, that also goes for a change before the backup, if it was made under 0.4 or earlier.

**Open.**

**Found by:** an independent test of the fixes to restores and the upgrade, by a model

**How it shows:** Root's password is changed under 0.4, and `rucio.cfg` keeps the first. The cluster is upgraded and backed up, and its catalogue is lost. After the restore the first password signs in.

**Cause:** [A restore goes by the record of changes](restore-revives-roots-first-password.md), which 0.4 did not keep. Without it, such a backup looks like another cluster's, whose password a new cluster must not take for a change.

**Weighed:** A migration could record a change for every older catalogue. Each move of one into a new cluster would then renew the password. Not tried.

**Test:** `tests/known/roots/password-changed-under-04-returns.py`.
