# An upload that was open at the upgrade was answered `failed` once it was available

**Found by:** an independent test of the fixes to uploads and quota, by a model

**How it showed:** `finish` said `pending` and then `failed`, while the replica was available.

**Cause:** The attempt ids of 0.2 name no store, and the row of the client's path goes once it is copied.

**Fix:** The store is found from the loose path that the upload left. Another store's copy is never taken for it.

**Cost:** None. That record ends with the upload's token, so a later `finish` still says `failed`; starting again then shows that the store has the
file.

**Test:** `tests/transfers/test_upload_copies.py`, `test_an_attempt_that_names_no_store_is_traced_by_its_path`, which tests the new look-up and so
cannot run without the fix. The find's script passes.
