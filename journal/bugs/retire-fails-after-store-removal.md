# A limit that named a removed store stopped a retirement half-way

**Found by:** an independent test of the operator's tools, by a model

**How it showed:** Each repeat failed with "No store has the name".

**Cause:** Inherited expressions were checked as if they were new.

**Fix:** They are not.

**Cost:** None.

**Test:** `tests/api/test_operators_changes.py`, `test_a_limit_that_names_a_removed_store_does_not_stop_a_retirement`. It failed
without the fix. The reproducing script now exits with 0.
