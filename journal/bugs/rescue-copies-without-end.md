# The rescue of a lost file copied its rotten remains without end

**Found by:** an independent test of deletion, by a model

**How it showed:** Twelve copies after a minute, five times the store's capacity.

**Cause:** Remains that had been handed to deletion were copied to a new path before they were read, in every try.

**Fix:** They are read in place, and copied only if good. After two bad copies the next waits, four times longer each time.

**Cost:** Good remains are read twice.

**Test:** `tests/audit/test_write_offs.py`, `test_a_rescue_from_deletion_does_not_fill_the_store`. Seen to fail without the fix.
The reproducing script is clean.
