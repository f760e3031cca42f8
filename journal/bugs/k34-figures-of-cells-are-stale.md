# With several cells, some figures are stale or partial

**Open.** It is partly fixed.

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** A spread collection's totals can count half of a change that is made during the call.

**Cause.** Each part is read by itself. Holding their gates meanwhile would make each such read a crossing, and was not tried.

**Fixed so far.** `quota_left` in a rule's answer could be 2 s old, and is now read anew for each batch of answers. The dashboard's busiest rules and worst links were chosen among each cell's own, and are now chosen from all. That costs a read of every cell for each batch of rules under a finite limit, and more rows for each view of the dashboard. `tests/cells/test_as_on_one_cell.py` tests the quota and the rules, and failed without the fixes.

**Test.** `tests/known/test_several_cells.py`: `test_a_spread_datasets_totals_have_all_of_a_change_or_none` is expected to fail.
