# A second sync vouched for a file whose first had failed

**Fixed.** Version 0.6 has the bug.

**Found by** a model that tested 0.6 on its own processes.

**How it showed.** A `rucio upload` of 110 MB was confirmed, and had wrong bytes after a restart.

**Cause.** The API's sync failed and nothing recorded that. The verifier synced again, and Linux reports a failed write-back only once. The same followed when a syncer died.

**Fix.** [A path gets one sync](../one-sync.md). A turn that ends with no result counts as failed.

**Cost.** One more transaction for each upload at an XRootD.

**Test.** `tests/transfers/test_failed_syncs.py`, `test_a_path_whose_sync_has_failed_is_never_listed`.
