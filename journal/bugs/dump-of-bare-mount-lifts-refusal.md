# After a restore, a dump of a store without its mount allows a write-off

**Status:** fixed, since [a write-off destroys nothing](../write-offs.md). Its test is `test_a_copy_that_a_restored_catalogue_does_not_list_brings_the_file_back`
in `tests/audit/test_write_offs.py`. The rest is as of before that.

**Found by** an independent test of the fix to write-offs after a restore, by a model.

**How it showed.** A file moved from A to B after the backup. After the restore B lost its mount, and its collected dump was empty. The write-off was accepted, also once the mount was back. An XRootD cluster with one bare data server did the same.

**Cause.** Any judged dump without a note counted, and only one that lacks over 10,000 replicas was ever noted as incomplete.

**Fix.** In a restored catalogue, the auditor asks for the store's marker when it first compares a dump. If that is not shown, or a data server is known to have lost its own, the dump gets a note and allows no write-off. Its findings are treated as before.

**Still open.** A dump that was made without the mount, and arrives once it is back, counts. So does an empty one that an administrator submits.

**Cost.** One request for each dump in a restored catalogue, which can hold that dump up for 30 s. If the store was only silent or busy then, a write-off needs another dump.

**Test.** In `tests/audit/test_write_offs_after_restore.py`, `test_a_dump_that_arrives_while_a_marker_is_lacking_does_not_count`, which failed without the fix. `test_a_dump_of_a_bare_mount_does_not_count_once_the_mount_is_back` is expected to fail.

**Tried, or left.** Waiting for the dump's probes was not tried: they end when the mount returns, and a later dump takes them over. The rest needs a record of what they found.
