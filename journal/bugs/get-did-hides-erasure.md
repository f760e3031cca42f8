# Rucio's `get_did` did not show that a dataset is to be erased

**Found by:** an independent test of the connectors, by a model, as a lead.

**How it showed:** `rucio did show` had no `expired_at` for a dataset with a lifetime.

**Cause:** Only the metadata route gave it.

**Fix:** `get_did` gives it too.

**Cost:** One more statement for each such call.

**Test:** `rucio/test_daily_work.py`, `test_a_dataset_that_is_to_be_erased_shows_when`, which failed without the fix.
