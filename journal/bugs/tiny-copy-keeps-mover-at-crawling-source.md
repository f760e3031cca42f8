# One slow copy of a tiny file keeps a mover at a crawling source

**Found by** a test that failed on a busy machine and was then eased (K104). A model that read the eased tests forced the case.

**How it showed.** A 4 MB file came from a source at 50 kB/s, and stayed there. A healthy store had it too, but its one earlier copy, of a tiny file, had taken 5 s.

**Cause.** `sources.judge` multiplied the other link's time for one file by the megabytes to be copied. For a tiny file that time is all delay, which a large one pays once.

**Fix.** Until a link has carried more than a few packets, a copy on it is taken to need at most that delay and a second for each MB.

**Cost.** A copy that runs at under about 200 kB/s may change to a source that is no better, and forfeit up to a quarter of its bytes. It changes only once.

**Test.** `tests/transfers/test_sick_stores.py`, `test_a_copy_leaves_a_source_that_crawls_and_answers_promptly`. Its case with a slow first copy failed without the fix.
