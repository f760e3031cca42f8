# Two `store set --attribute` at once undid each other

**Found by:** an independent test of the operator's tools, by a model

**How it showed:** Four commands exited with 0, and one attribute was left.

**Cause:** The command sent back the store's whole table, and its URL.

**Fix:** It sends only what is to change, and the server merges that.

**Cost:** None.

**Test:** `tests/operations/test_store_settings.py`, `test_attributes_that_are_set_at_once_all_stay`. It failed without the fix.
The reproducing script now exits with 0.
