# After a power cut, XRootD deleted a copy that it had synced

**Fixed.** It was never released.

**Found by:** an independent test of [synced uploads](../synced-uploads.md), by a model

**How it showed:** With the log of `ofs.persist` on a disk, as it is by default, a pulled and synced file survived a real power cut, and XRootD deleted it as it started.
That concerned guard copies and uploads that are sealed by a copy. The docs ask for that log in memory, but no trial can see where it is, and the settling had covered it until then.

**Cause:** XRootD syncs the log when a write begins, and not when it ends. At its start it deletes whatever the log names. A moved file is safe, since the log has its former name.

**Fix:** Each sync ends with a write that begins in a folder which does not exist. That syncs the log, and makes nothing.

**Cost:** One more round trip, and one line in the server's log. A site that has its log on a disk and has raised the directive's `sync` is not covered.

**Test:** `tests/faults/test_power.py`, the way "pulled, with the log on the disk".
