# With its mount missing, the backup began anew on the catalogue's disk

**Found by:** an independent test of earlier leads, by a model

**How it showed:** The status was well, and the real folder got nothing more.

**Cause:** A folder with no series was taken for a new one.

**Fix:** If the catalogue says that this machine has backed up there, and `FOLDER/catalogue` is gone, nothing is written and the
status says so.

**Cost:** A folder that is meant to be empty, as on a replacement machine with its own, needs one `mkdir`.

**Test:** `tests/launcher/test_backup_faults.py`, `test_a_missing_mount_is_not_taken_for_a_new_folder`. It failed without the fix.
The reproducing script is clean afterwards.
