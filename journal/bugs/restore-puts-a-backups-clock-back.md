# A restore put a backup's clock back, and the next one did not list what was lost

**Fixed** before any release had it.

**Found by** a model that had not written [the one clock](../one-clock.md), by reading it and then trying it.

**How it showed.** A restore could not read the replaced catalogue's clock, and went on from an older backup's time. A second restore, of a newer backup, took that clock over.
A third then reported no loss, although a dataset had been made in between.

**Cause.** A restore looks for what is newer than the backup's newest name. With the clock four hours behind that name, nothing was. `kestrel recover` selects in the same way.

**Fix.** A backup's own clock never goes back.

**Test.** `tests/launcher/test_restoring_again.py`, `test_a_backup_that_is_further_than_the_live_catalogue_keeps_its_own_time`. It failed without the fix.
