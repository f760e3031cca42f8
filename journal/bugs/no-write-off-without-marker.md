# A file could never be written off at a store with no marker and no replica left

**Status:** it cannot happen, since [a write-off destroys nothing](../write-offs.md). The guard below, and its test, are gone.

**Found by:** an independent test of the fixes to deletion and erasure, by a model

**How it showed:** By reading. The end of write-offs by age had caused this.

**Cause:** "Not found" there needed another listed replica to show.

**Fix:** With none listed, a root that shows something will do, after `verify.patience`.

**Cost:** None.

**Test:** `tests/audit/test_write_offs.py`, `test_the_last_file_of_a_store_with_no_marker_can_be_written_off_in_the_end`. Seen to
fail without the fix. It has no script.
