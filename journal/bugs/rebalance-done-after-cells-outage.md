# After one cell's outage, a rebalance was called done before its files had left

**Found by** the comparison of three cells with one, once it had outages and rebalancing.

**How it showed.** `kestrel store rebalance --status` said that nothing was left, and one cell said that two files were.

**Cause.** Copies that came to the store after the rebalance began are left out. That moment was carried to each cell by its age on cell 0's clock, so in a cell whose clock had stood still it lay earlier by the whole outage.

**Fix.** It is carried by the time of day, through each cell's own gaps. Only this report rests on it, so a wrong clock can cost no data.

**Cost.** None.

**Test.** `tests/cells/test_rebalancing.py`, `test_an_outage_of_their_cell_does_not_make_files_seem_to_have_left`.
