# With a tablespace, no base could be restored

**Found by:** an independent test under field conditions, by a model

**How it showed:** The status was well, and the restore found files missing.

**Cause:** Only `base.tar.zst` was unpacked.

**Fix:** Each tablespace is unpacked inside the private server's folder. The dump is loaded without tablespaces unless the server
has them all.

**Cost:** None.

**Test:** `tests/launcher/test_backup_faults.py`, `test_a_restore_never_enters_a_tablespace_and_a_base_with_one_restores`. It
failed without the fixes, at an earlier step than this bug's. The reproducing script is clean afterwards.
