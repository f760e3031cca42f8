# A copy whose sync had failed was listed, and the only good one deleted on its word

**Fixed.** Version 0.6 has the bug.

**Found by** a model that tested 0.6 on its own processes.

**How it showed.** XRootD refused an upload's sync for lack of room beneath its file system. The copy settled, passed its reading from memory, and the guard copy went. After a restart no store had the bytes.

**Cause.** A failed sync was taken for one that had not been tried.

**Fix.** [A path gets one sync](../one-sync.md), for uploads and movers' copies alike.

**Cost.** A copy within the store after each failed sync.

**Test.** `tests/transfers/test_failed_syncs.py`, `test_a_path_whose_sync_has_failed_is_never_listed`.
