# An upload that never arrived stayed open at a store that is closed to readers

**Found by:** an independent test of the fixes to deletion and erasure, by a model

**How it showed:** Its dataset could not be closed. The fix of `known-KL4-pending-upload-in-downtime` had caused this.

**Cause:** The standing switch was taken for a downtime.

**Fix:** An upload that was never answered `pending` waits only for a downtime.

**Cost:** None.

**Test:** `tests/audit/test_looks.py`, `test_a_store_that_is_closed_to_readers_ends_only_uploads_that_were_never_answered`. Seen
to fail without the fix. The reproducing script is clean.
