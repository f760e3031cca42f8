# A restored cell stayed closed for as long as accounts or limits were changed

**Found by:** [the fault test with a lost cell](../fault-testing/runs.md#with-a-lost-cell-strictly-judged), with seed 3411.

**How it showed:** The restore took three minutes, and ended only after the users had. The first time it failed, and the test's operator repeated it.

**Cause:** A crossing needs its cells at one revision of the grid, and a closed cell's steward is shut out. So one new account during the mending made each of its crossings fail for 30 s.
We first blamed the machine's load, and then the mending's transaction for each rule. Three tries of the whole mending came of the first guess. They stay, for a failover.

**Fix:** The mending does the stewards' following while it runs.

**Test:** `cells/test_mending.py`, `test_a_closed_cell_follows_the_grid_while_it_is_mended`. It failed without the fix.
