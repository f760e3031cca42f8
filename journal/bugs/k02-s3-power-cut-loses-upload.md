# One power cut at an S3 store loses a confirmed upload

**Fixed.**

**Found by:** an independent test of losses, by a model

**How it showed:** SeaweedFS lost power a second after a confirmation, and the object was gone.

**Cause:** S3 stores began with a `settling` of 0, though not every server syncs.

**Fix:** They have the default of any store. Migration 1300 gives it to those that exist, since nothing tells the old default from an operator's word.

**Cost:** An upload to S3 gets a guard copy or waits, and a new copy there bears witness ten minutes later, until the operator sets 0.

**Test:** `tests/drivers/test_s3_main_job.py`, `test_by_default_an_upload_is_confirmed_only_with_a_copy_that_is_synced`.
