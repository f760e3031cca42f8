# A backup folder that fails for long leaves moments that cannot be restored

**Open.** No fix exists within the backup's other promise.

**Found by:** the project's own review

**Cause:** The server keeps `catalogue.kept_wal` of WAL, and no more.

**Why there is no fix:** A moment can be restored only from its WAL. While the folder takes none, that must stay on the catalogue's
disks, which are finite. So a failure that lasts long enough must either drop WAL or stop the catalogue, and a failing folder must never
stop it. A spool on the same machines is only a larger `catalogue.kept_wal`. [Keeping it all](../continuous-backup.md) was tried, and the WAL grew without limit.

**What holds:** Nothing that was acknowledged is lost, since the next base has it. The failure is in the status from its first seconds. A
moment in the gap is [refused](moment-in-gap-gives-earlier-one.md).

**Test:** `tests/known/test_catalogue_nodes.py`, as an expected failure.
