# After a restore, a dump that lacked a stopped data server allowed a write-off

**Status:** it cannot happen, since [a write-off destroys nothing](../write-offs.md). The guard below, and its test, are gone.

**Found by** an independent test of the fix to dumps after a restore, by a model.

**How it showed.** Files moved to a real XRootD cluster after the backup. After the restore one data server was stopped, and the site's list lacked its files. That dump counted, and a file with good bytes on that server was written off.

**Cause.** One server's marker was enough, and only a server that answers without its own was taken to lack it.

**Fix.** The auditor calls the roll, and the dump counts only if every server on record shows the marker.

**Cost.** In a restored catalogue, a server or a folder that is gone for good keeps dumps from counting until `kestrel audit accept`. A store that is closed for writing cannot be accepted.

**Test.** `test_a_dump_counts_only_if_every_data_server_answers` in `tests/audit/test_write_offs_after_restore.py`, with a mocked roll, seen to fail without the fix. The reproducing script passes on real XRootD.

**Left.** A server that is back by the time the dump arrives, as in [dump-of-bare-mount-lifts-refusal](dump-of-bare-mount-lifts-refusal.md).
