# An upload that was open at the upgrade was answered `failed` once it was available

**Found by:** an independent test of the fixes to uploads and quota, by a model

**How it showed:** `finish` said `pending` and then `failed`, while the replica was available.

**Cause:** The attempt ids of 0.2 name no store, and the row of the client's path goes once it is copied.

**Fix:** Migration 0171 records the store of each upload that is open at the upgrade.

**Cost:** A table with those rows.

**Test:** `tests/transfers/test_upload_troubles.py`, `test_an_attempt_that_was_open_at_the_upgrade_keeps_its_store`, which tests the new
look-up and so cannot run without the fix. The reproducing script passes.

**Tried and failed:** Finding the store from the loose path that the upload left. That record ends with the upload's token.
