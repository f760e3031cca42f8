# A rebalance counts files that were never at the store as having left it, and the next one then moves nothing

**Found by** an independent test of the manual, by a model.

**How it showed.** A dataset gained 2 MB at another store while 100 kB of it were being rebalanced. The status counted them as gone, and a second rebalance of 1 MB moved nothing.

**Cause.** Any present file of the datasets that was not at the store was taken to have left it.

**Fix.** A rebalance notes how much was at the store when it began (migration 1483), and reports no more than that.

**Cost.** None. One that version 0.4 began is counted as before.

**Test.** `tests/cells/test_rebalancing.py`: `test_files_that_join_elsewhere_have_not_left_the_store`.
