# A file that was larger than a cache's disk kept the cache empty

**Found by:** a reading of the code, by a model

**How it showed:** In the test. While its rule was stuck, whatever the cache came to hold was evicted at the next try.

**Cause:** When the store itself refuses a file, its size is evicted, and nothing told that this had been in vain before. A file that is larger than
a stated or reported capacity never gets that far.

**Fix:** The mover notes what the cache held when it had nothing more to give up for the file. For a day it evicts for that file only if it can then hold less.

**Cost:** The first time, and once after a mover's restart or a day, the cache is still emptied: only a try shows the size of its disk. If others' data
shrinks, so that the file would fit after an eviction, it may wait for that day.

**Not built:** Evicting nothing for a file that is larger than all that is cached. Its disk may be mostly free, and the rule would then never be met.

**Test:** `tests/transfers/test_cache_room.py`, `test_a_cache_is_not_emptied_again_for_a_file_that_its_disk_cannot_hold` and
`test_a_stuck_copy_that_is_larger_than_the_disk_lets_the_cache_fill_again`. Both failed without the fix.
