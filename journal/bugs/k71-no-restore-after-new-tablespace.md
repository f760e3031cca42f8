# The moments after a new tablespace could not be restored

**Found by** a model that read the manual's limits and the journal against the promises.

**How it showed.** A restore to a moment between the making of a tablespace and the end of the next base was refused.

**Cause.** Replaying that record would write into the tablespace's live folder.

**Fix.** In the restore's own copy of the WAL, the folder's name is blanked and the record's CRC made anew. PostgreSQL then makes the tablespace inside its data folder. The private server is started again for that, since a record can begin in a segment that it has read already.

**Cost.** For each such tablespace, the WAL since the last restart point is replayed twice. `fetching.py` knows the layout of a WAL record, and computes its CRC itself, as it runs without libraries.

**Test.** `tests/launcher/test_backup_faults.py`, `test_a_restore_never_enters_a_tablespace_and_a_base_with_one_restores`.
