# A store that had lost its mount took copies, and they bore witness

**Found by:** an independent test of deletion, by a model

**How it showed:** A file was moved to a writable, bare mount point, and its source deleted. It was lost when the mount returned.
An upload there was confirmed.

**Cause:** The marker was asked for only after a "not found".

**Fix:** Every check of an upload, copy, scratch copy, registration or witness now follows a look at the marker
(`storage/mounts.py`). It comes first, since a look afterwards would pass a mount that returned in between.

**Cost:** One more round trip before each check. Checks that are made together share it, except at the kinds of
`one-unmounted-door-makes-files-lost`. The effect on throughput was not measured.

**Test:** `tests/audit/test_looks.py`, `test_a_bare_mount_point_confirms_no_upload`, `test_a_bare_mount_point_takes_no_copy`,
`test_a_bare_mount_point_bears_no_witness`. Seen to fail without the fix. The reproducing script is clean.
