# An undo window ran on while cell 0 was down

**Found by:** an independent test of changes across cells, by a model.

**How it showed:** Every undo got a 503. The first answer afterwards was that the erasure is final, and the files were deleted.

**Cause:** `make_final` went by its own cell's clock, but every call needs cell 0 for its token.

**Fix:** Each cell records the absences of cell 0 and of the directory's cells. Nothing ends during one, and it is then added to the window. See [the decision](../waits-across-cells.md).

**Cost:** One read of cell 0 for each batch that is due, and one from each expirer every 2 s. Nothing expires anywhere while one of those cells is away.

**Test:** `cells/test_waits.py`, `test_each_outage_of_a_cell_that_its_owner_needs_is_added_once`. It failed without the fix.
