# After an hour, a write-off destroyed bytes that their store vouched for

**Status:** it cannot happen, since [a write-off destroys nothing](../write-offs.md). The guard below, and its test, are gone.

**Found by:** an independent test of earlier leads, by a model

**How it showed:** With the tape API down, a file was written off 62 minutes after its owner had declared it bad.

**Cause:** The age of the loss stood in for a reading.

**Fix:** No age permits anything. The rescue records a reading that found no good bytes, with the size, checksum and date that the
store gave. A write-off needs such a record of the last day, and the same description now.

**Cost:** A large file cannot be written off while the verifier is stopped. A restored file with the rotten one's size, checksum
and date is not noticed until the next reading, within an hour.

**Test:** `tests/audit/test_write_offs.py`, `test_a_tape_file_that_its_store_vouches_for_is_not_written_off`,
`test_a_large_file_is_written_off_only_once_these_bytes_have_been_read`. Seen to fail without the fix. The reproducing script is clean.
