# While any cell is away, one change to a store stops everyone's uploads in the healthy cells

**Fixed.**

**Found by:** an independent test of several cells, by a model.

**How it showed:** With an empty cell stopped, a third store came under two accounts' limits. All their uploads then got 503. Lowering a capacity did the same.

**Cause:** The change made the allowances lapse, and only all cells together could lend them anew.

**Fix:** The cells that answer lend them provisionally (migration 1441), and count what the absent ones were lent as spent. The steward lends them anew once all are back. Where nothing was lent, as for a first limit or one that is overdrawn, nothing bounds the absent cell's use, so such charges still wait.

**Cost:** What the absent cell has at a store that came under a limit meanwhile counts only once it is back. The account may then be over its limit, as if the change had been made at that moment.

**Test:** `tests/cells/test_absent_cell.py`, `test_a_store_that_comes_under_a_limit_meanwhile_stops_no_upload`. It failed without the fix. So did its neighbours on a lowered limit and a lowered capacity.
