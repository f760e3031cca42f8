# While a cell was mended, charges in the other cells waited for it

**Found by:** [the fault test with a lost cell](../fault-testing/runs.md#with-a-lost-cell-strictly-judged), with seed 3411.

**How it showed:** A rule in cell 1 got a 503 that named cell 2.

**Cause:** The mending deleted all cells' allowances, and then lent them anew. In between, any charge needed every cell.

**Fix:** Each fund's allowances are replaced in one crossing.

**Test:** `cells/test_quota.py`, `test_charges_ask_no_other_cell_while_all_is_lent_anew`. It failed without the fix.
