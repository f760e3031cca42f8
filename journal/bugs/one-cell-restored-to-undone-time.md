# One cell could be restored to a time that the others had undone

**Fixed.**

**Found by** restoring all cells, and then one from a dump that was taken in between. It was swapped in, could not be mended, and stayed closed.

**Cause.** The higher revision of the grid was taken for the later. But revisions are given anew once all cells have gone back.

**Fix.** A backup whose revision is not behind the others', but whose last restore is, is refused before the swap.

**Test.** `test_one_cell_cannot_go_to_a_time_that_the_others_have_undone` in `tests/launcher/test_restoring_cells.py`, which fails without the fix.
