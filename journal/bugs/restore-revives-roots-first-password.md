# The restore of a lost catalogue gave root its first password back

**Known issue (loss).** So does one that was changed after the backup, if the catalogue is then lost or put back, and the `rucio.cfg` of the machine that restores still has the former one.

**Partly fixed.**

**Found by:** an independent test of restores, take-overs and access, by a model

**How it showed:** Root's password was changed, a backup taken, and the catalogue's disk lost. After the restore the first password signed in as an administrator, and the backup's did not.

**Cause:** A restore keeps the password that fits the catalogue it replaces. An empty one is founded with the first password, and a disk that was put back has an old one.

**Fix:** Such a catalogue no longer has the last word. If the backup's latest moment records a change, or `rucio.cfg` has another password, root keeps that of `rucio.cfg` only if it fits the backup. Otherwise it gets a new one. A new cluster that restores another's backup keeps its own, unless that backup records a change.

**Still open:** a change of which neither the backup nor `rucio.cfg` knows. [Version 0.4 recorded none](password-changed-under-04-returns.md). Only a new password at each such restore would cover that. That was not built, for the reason that [the take-over's](take-over-revives-roots-old-password.md) was not kept.

**Cost:** A backup's accounts are read once more, before the cluster has to wait.

**Test:** Both cases in `tests/launcher/test_roots_password.py` failed without the fix. The find's script passes, on one cell and on three. `tests/known/test_roots_password_returns.py` shows the rest.
