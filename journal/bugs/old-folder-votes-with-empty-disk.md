# An old machine's folder with an empty disk voted, and writes were lost

**Found by** a model that tested [the log's new place](../etcd-log.md), before its release.

**How it showed.** The synchronous standby was stopped, and the third node confirmed a write in its place. The primary died. The third node's machine came back with an earlier folder and an empty disk,
as from an image of its system. Its etcd member and the standby's still named that standby, which led without the write. Version 0.5 waited, since an empty disk had no log.

**Cause.** A disk with no count read as 0, which no log is behind.

**Fix.** A counted log votes only if the node's disk has a count. That file is made before the first count, so no kill leaves a log without it.

**Cost.** As in 0.5, a node with an empty disk joins etcd only while both others run.

**Test.** `test_an_old_folder_does_not_vote_with_an_empty_disk` in `tests/launcher/test_returning_disks.py`. Its steps lost the write without the fix.
