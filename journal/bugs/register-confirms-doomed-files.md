# `kestrel register` confirmed a file that an earlier erasure then destroyed

**Found by:** an independent test of the clients, by a model

**How it showed:** Both copies were deleted when the old window ended, the site's own included.

**Cause:** Only an upload and an attachment called off an erasure.

**Fix:** A registration does too. An import and a recovery do not, since they state nothing new.

**Cost:** As for [an upload](upload-confirms-doomed-files.md).

**Test:** `tests/catalogue/test_standing_orders.py`, `test_a_file_that_is_registered_again_outlives_an_earlier_order`. It failed
without the fix. The reproducing script passes.
