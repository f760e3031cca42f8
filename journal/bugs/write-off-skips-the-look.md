# A write-off destroyed good bytes if the file was unlisted during the call

**Status:** it cannot happen, since [a write-off destroys nothing](../write-offs.md). The guard below, and its test, are gone.

**Found by:** an independent check of a record of clients' requests, by a model

**How it showed:** Of 40 write-offs that were sent beside wrong declarations, over 20 succeeded.

**Cause:** The route looked only at files that were lost at its first read, and a file with no entry counted as having no good
bytes.

**Fix:** What was seen is passed by replica, with its state and dates. A replica of the held file that is not among them refuses
the write-off, whatever the age of the loss.

**Cost:** Such a call must be repeated.

**Test:** `tests/audit/test_write_offs.py`, `test_a_file_that_is_unlisted_after_the_look_is_not_written_off`. Seen to fail without
the fix. The reproducing script is clean.
