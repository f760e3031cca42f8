# A cache took deletions that were an hour away for room

**Found by:** an independent test of the connectors, by a model, as a lead

**How it showed:** From reading, and then in the test.

**Cause:** Every task that was due within an hour counted, even that of a failed upload, which takes no room.

**Fix:** Only those that are due within 10 s count.

**Cost:** A cache evicts where it could have waited for an upload's time to end.

**Test:** `tests/transfers/test_cache_room.py`, `test_a_deletion_that_is_not_yet_due_is_no_room`. It failed without the fix.
