# A file that could not fit a cache was told that room was being made

**Found by:** a reading of the code, by a model

**How it showed:** In the test. It was asked for together with a small file, and so did not count as a failed try.

**Cause:** `make_room` left it out, and then gave one answer for the whole batch. Uploads shared that answer in the same way.

**Fix:** It returns the sizes for which room is on its way.

**Cost:** None.

**Test:** `tests/transfers/test_cache_room.py`, `test_each_file_of_a_batch_gets_its_own_answer`. It failed without the fix.
