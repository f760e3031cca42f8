# An earlier release's backup had its undo windows lengthened by all outages since the upgrade

**Fixed** before any release had it.

**Found by** a model that had not written [the one clock](../one-clock.md), by reading it and then trying it.

**How it showed.** A cluster was upgraded, stopped for 50 days, and given its backup from 0.3. An erasure's window then had 53 days left, and not 3. Reviews of orders and the stores' markers were dated as far ahead.

**Cause.** The backup is migrated by the time of day, and then takes over a clock that is behind that.

**Fix.** What the migrations have stamped is put back to that clock. Starting them on it would be neater, but the released ones read `now()`, and a backup's line is known only once it is migrated.

**Test.** `tests/launcher/test_last_release.py`, `test_its_backup_waits_no_longer_for_the_outages_since_the_upgrade`, which searches every column of moments, for each release. It failed without the fix.
