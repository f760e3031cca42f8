# After a restore, a newer account came back without its suspension

**Found by:** an independent test of clients and the operator's tools, by a model.

**How it showed:** An account was added and suspended after the backup. Applying the unchanged grid file after the restore made it
active, with a first password that its owner had replaced.

**Cause:** Revocations were repeated only on rows that the backup had.

**Fix:** A newer account that is not active is added as suspended. A newer person with a password is added with one that nobody
knows. Neither grants anything.

**Cost:** People who are newer than the backup need a password from an administrator, even if they never changed their first.

**Test:** `launcher/test_restore_keeps.py`, `test_someone_who_came_and_was_shut_out_since_stays_out`, which failed without the
fix.
The reproducing script is clean.
