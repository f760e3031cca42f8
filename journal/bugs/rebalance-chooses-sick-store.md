# With several cells, a rebalance sends data to a store that `store list` shows as sick

**Found by** an independent test of placement, by a model.

**How it showed.** Copies to B failed, and it was shown as sick. A rebalance of files outside cell 0 sent them there all the same, and their rule was stuck.

**Cause.** It judged by cell 0's grid, and breakers are each cell's own.

**Fix.** It reads each cell's grid and time, and takes a store only if it is sound in all.

**Cost.** One more read of each cell.

**Test.** `tests/cells/test_rebalancing.py`: `test_a_store_that_fails_in_one_cell_is_passed_over`.
