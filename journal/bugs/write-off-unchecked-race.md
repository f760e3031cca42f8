# A write-off took a file that it never looked at for one with no good bytes

**Status:** it cannot happen, since [a write-off destroys nothing](../write-offs.md). The guard below, and its test, are gone.

**Found by:** an independent test of deletion, by a model

**How it showed:** A file that was wrongly declared lost while the call waited for a hung store was written off, and its only copy
deleted.

**Cause:** The route looked only at files that were lost at its first read, and a file with no entry counted as having no good
bytes.

**Fix:** What was seen is passed by replica, with its state and dates. A replica of the held file that is not among them refuses
the write-off, whatever the age of the loss.

**Cost:** Such a call must be repeated.

**Test:** `tests/audit/test_write_offs.py`, `test_a_file_that_is_unlisted_after_the_look_is_not_written_off`. Seen to fail without
the fix. The reproducing script is clean.
