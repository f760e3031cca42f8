# A restore brought back an S3 store's revoked keys

**Found by:** an independent test of S3 stores, by a model

**How it showed:** Keys that were changed after the backup were the old ones again, and neither the restore nor its list of losses said so.

**Cause:** The keys were left out of the comparison of stores, to keep them out of that list, and nothing else carried them over.

**Fix:** They are handed on with the signing keys, to the store that has the same URL. The restore names it.

**Cost:** Wrong keys are kept too, until `kestrel store set --keys`.

**Test:** `tests/drivers/test_s3_main_job.py`, `test_a_restore_keeps_the_newer_keys`.
