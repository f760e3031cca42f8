# The import took no replica at an RSE that prefers srm

**Found by:** an independent test of earlier tests' leads, by a model

**How it showed:** Each was reported as having no URL.

**Cause:** Rucio gives only its preferred scheme unless asked.

**Fix:** For those that have no usable URL, it asks again for davs and https.

**Cost:** A second listing for such files.

**Test:** `tests/audit/test_import_again.py`, `test_a_replica_is_taken_however_rucio_lets_users_read_it`. It failed without the
fix. The reproducing script now exits with 0.
