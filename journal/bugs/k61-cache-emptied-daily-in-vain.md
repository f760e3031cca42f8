# A cache is emptied each day for a file that cannot fit

**Open.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** If only its disk's refusals show that a file cannot fit a cache, the cache is emptied for it once a day.

**Cause.** `Room.forget` drops the note of an eviction in vain after a day, since only another try shows whether the disk has grown.

**Test.** `tests/known/test_stores_and_copies.py`: `test_a_cache_is_not_emptied_the_next_day_for_a_file_that_its_disk_cannot_hold` is expected to fail. It passes if only an hour goes by.
