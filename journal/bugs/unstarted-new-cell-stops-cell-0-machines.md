# While a newly deployed second cell was not up, no machine of cell 0 could start its API or daemons

**Found by** an independent test of the catalogue's disks, by a model.

**How it showed.** Cell 0's machines were restarted before the new cell's host was started. Each said "Still waiting for the catalogue".

**Cause.** A cell 0 that lists no cell 1 may have been founded in place of a lost one, so each start waited for cell 1's word.

**Fix.** A machine notes in its folder that it may be founding cell 0 beside other cells. Only while that note is there does it wait for more than 3 s.

**Cost.** A machine with a new folder still waits, and says that it is for the other cells.

**Test.** `tests/launcher/test_deployed_cells.py`, `test_cell_0_serves_before_a_new_cell_is_started_and_each_follows_the_other_to_a_new_host`.
