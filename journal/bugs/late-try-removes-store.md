# A late try of `store remove` removed a store that had been added again

**Found by:** an independent check of a record of clients' requests, by a model

**How it showed:** The new store and its limits were gone.

**Cause:** The removal ran its transactions past the call's check of its tries.

**Fix:** Both steps go through the call. A retirement's first step always did.

**Cost:** None.

**Test:** `tests/api/test_operators_changes.py`, `test_a_late_try_does_not_remove_a_store_that_was_added_again`. It failed without
the fix. The reproducing script now exits with 0.
