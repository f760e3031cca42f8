# A backup folder that fails for long leaves moments that cannot be restored

**Assumed.** No fix exists within the backup's other promise.

**Found by:** the project's own review

**Cause:** The server keeps `catalogue.kept_wal` of WAL, and no more.

**Why there is no fix:** Let the folder take nothing, and let a client set one key of metadata to a new random value, again and again.

1. A failing folder must never stop the catalogue, so every such write is acknowledged.
2. To restore each moment later, every one of those values must be kept. Random values cannot be compressed, whatever the format.
3. They can be kept only on the cluster's own disks, which are finite. So after some number of writes, 1 or 2 fails.

Any design only chooses that number, as `catalogue.kept_wal` does. A spool on the same machines is a larger one. Using all free room
would end with [the catalogue's disks full](../continuous-backup.md), which was tried, and would make a failed folder stop the catalogue. A second folder moves the
same question to the failure of both, and a path that is local to each machine gives three already.

**What holds:** Nothing that was acknowledged is lost, since the next base has it. The failure is in the status from its first seconds. A
moment in the gap is [refused](moment-in-gap-gives-earlier-one.md).

**Test:** `tests/known/test_catalogue_nodes.py`, as an expected failure.
