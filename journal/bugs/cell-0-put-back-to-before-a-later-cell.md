# A cell 0 that was put back to before a third cell denied the others' names

**Found by** an independent test of the launcher's fixes, by a model.

**How it showed.** The cluster served, gave 404 for confirmed files of the intact cells, and opened uploads under their names.

**Cause.** [The first fix](put-back-cell-0-serves-alone.md) closed cell 0 only if it listed no other cell at all.

**Fix.** It is closed if it lacks any cell that has joined, and [no process that knows of that cell](put-back-cell-0-answers-before-closing.md) uses it meanwhile.

**Cost.** A machine of cell 0 starts up to 3 s later while a planned cell has not joined. A disk that goes back to a time with the same cells was [dealt with later](put-back-cell-0-denies-newer-names.md).

**Test.** `test_a_cell_0_that_is_put_back_to_before_a_later_cell_is_closed_until_it_is_restored` in `tests/launcher/test_restoring_cells.py`.
