# A cell without news of cell 0 made a suspended account's erasure final

**Found by:** a model's reading of the manual's limits, and then a test on real processes.

**How it showed:** A cell came back before its steward. It knew of neither the suspension nor the pause, and its files were lost.

**Cause:** The expirer never asked how old its copy of the grid was.

**Fix:** As for [the pause that was stuck](absent-cell-stops-pause-in-others.md). The time in which a cell is behind also counts towards no wait.

**Cost:** As there.

**Test:** `cells/test_waits.py`, `test_a_cell_that_has_yet_to_hear_of_a_pause_ends_nothing`. It failed without the fix. So did `test_nor_does_it_delete`.
