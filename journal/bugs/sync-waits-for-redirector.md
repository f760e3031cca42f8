# Each guard copy at an XRootD cluster waited 5 s for the redirector

**Fixed.** It was never released.

**Found by:** an independent test of [synced uploads](../synced-uploads.md), by a model

**How it showed:** An upload took 6.4 s with its guard copy at a cluster, and 0.3 s with it at one server. With `cms.delay lookup 15` the sync timed out.

**Cause:** The sync asked the redirector to open a new name for update. It lets a writer through only after its whole delay.

**Fix:** A redirector is asked as for reading, and only the data server for an update.

**Test:** `tests/scenarios/test_xrootd_upload_faults.py`, `test_the_first_guard_copy_into_a_cluster_takes_seconds`.
