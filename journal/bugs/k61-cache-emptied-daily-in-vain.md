# A cache was emptied each day for a file that could not fit

**Found by** a model that read the manual's limits and the journal against the promises.

**How it showed.** If only its disk's refusals showed that a file could not fit, the cache was emptied for it once a day.

**Cause.** The note of an eviction in vain was dropped after a day, in case the disk had grown.

**Fix.** The note is in the catalogue, for every mover, and stays while the file keeps asking. A disk that has grown shows by itself: the cache then holds as much that can go as the file needs.

**Cost.** After a disk has grown, the file may wait until the cache has filled. Each refusal by a cache is one more transaction.

**Test.** `tests/transfers/test_cache_room.py`, `test_a_cache_is_emptied_again_only_once_it_has_held_as_much_as_the_file` and `test_no_other_mover_empties_it_again`.
