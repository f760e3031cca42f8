# After a restore over an unreadable catalogue, a failing backup was never reported

**Found by:** an independent test of the operator's tools, by a model

**How it showed:** The status said "All is well" while the folder could not be written.

**Cause:** The restore emptied `backups`, and the backup's process only updated its row.

**Fix:** The restore enters its own machine's backup, and each process's report inserts its row.

**Cost:** None.

**Test:** `tests/launcher/test_backup_faults.py`, `test_a_backup_is_watched_after_a_restore_over_a_dropped_catalogue`. It failed
without the fixes, at an earlier step than this bug's. The reproducing script is clean afterwards.
