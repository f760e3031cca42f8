# While any cell is away, one change to a store stops everyone's uploads in the healthy cells

**Known issue (stuck or slow).** If a store joins a limit's expression while a cell is away, uploads and rules under that limit get 503 until the cell is back.

**Open.** It is fixed for a lowered limit or capacity, and for a store that leaves a limit's expression, but not for one that joins. Limits on `*` are not affected.

**Found by:** an independent test of several cells, by a model.

**How it showed:** With an empty cell stopped, a third store came under two accounts' limits. All their uploads then got 503. Lowering a capacity did the same.

**Cause:** The change makes the allowances lapse, and only all cells together could lend them anew.

**Fix, in part:** If only the amount has changed, the cells that answer lend provisionally (migration 1441), and count what the absent ones were lent as spent. Where nothing was lent, as for a first limit or one that is overdrawn, nothing bounds the absent cell's use, so such charges still wait.

An allowance also holds for a limit that has lost stores (migration 1663). Until all cells are there, the account's bytes at those stores still count against it, so the store may come back. What only fits without them waits.

**Tried and undone:** Doing the same for other stores [let accounts pass their limits](widened-limit-forgets-absent-cells-bytes.md), which is worse than a 503. A full fix needs each cell to record in cell 0 that an account uses a store, before it first does. That was designed and not built: it would make each such first use wait for cell 0, and would still not help an account that has used the store in the absent cell. For that one, no answer is known to be right.

**Test:** `tests/known/names/grid-change-without-a-cell-stops-uploads.py`, which is expected to fail. `tests/cells/test_absent_cell.py` has the lowered limit, the lowered capacity and the store that leaves.
