# A dataset could not be closed after `rucio upload` of a slow file

**Found by:** a review of the fixes to uploads and quota, by a model

**How it showed:** By reading: the client reported success after 4 s, while the upload was open.

**Cause:** The claim did not wait.

**Fix:** It waits now: see [kl3](kl3-power-loss-after-checksum.md).

**Cost:** As there.

**Test:** `tests/transfers/test_upload_troubles.py`,
`test_a_claim_by_rucios_client_that_the_store_leaves_open_is_pending_and_no_success`.
