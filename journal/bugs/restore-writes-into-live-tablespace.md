# A restore replayed into the live catalogue's tablespace

**Found by:** an independent test under field conditions, by a model

**How it showed:** After an interrupted restore, the live catalogue was back at the earlier moment.

**Cause:** The WAL's record of a new tablespace has its absolute path.

**Fix:** Each segment is scanned with `pg_waldump` before the private server gets it, and is blanked from such a record on. A
restore that needs more is refused. The backup takes a new base when a tablespace appears.

**Cost:** A scan of each replayed segment. The moments from the making of a tablespace to the next base cannot be restored. One
that is made and dropped within ten seconds causes no new base, so that gap lasts until the regular one, and the status does not
show it.

**Test:** `tests/launcher/test_backup_faults.py`, `test_a_restore_never_enters_a_tablespace_and_a_base_with_one_restores`. It
failed without the fixes, at an earlier step than this bug's. The reproducing script is clean afterwards.

**Not built:** A mount namespace was considered. Containers forbid it.
