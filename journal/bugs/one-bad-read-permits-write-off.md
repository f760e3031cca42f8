# One garbled reading let a sound file be written off

**Status:** it cannot happen, since [a write-off destroys nothing](../write-offs.md). The guard below, and its test, are gone.

**Found by:** an independent check of a record of clients' requests, by a model, as a lead.

**How it showed:** While a store garbled its reads for six seconds, a sole copy was found bad and written off, and its good bytes
were deleted.

**Cause:** One reading outweighed the store's checksum, though the bytes may be spoilt on their way.

**Fix:** Where the two disagree, readings must have found it wrong for `verify.patience`, with no change at the store and no good
reading between.

**Cost:** A sole copy that has really rotted behind its cached checksum can be written off only after a day.

**Test:** `audit/test_write_offs.py`,
`test_a_reading_that_belies_the_stores_checksum_permits_a_write_off_only_once_it_has_lasted`, which failed without the fix.
