# A restored cell kept the files of a dataset that had been erased since

**Fixed.**

**Found by** restoring one cell from a dump that was older than two final erasures. The files stayed in the erased datasets, held and counted against quota.

**Cause.** A cell empties its part by its row in `erasures`, and the cells that had finished had none to hand on. The mending also wrote to parts that were erased already.

**Fix.** A cell that learns of such an erasure gets [its order](mended-erasure-takes-others-files.md). The restore then spares what was saved, or is in doubt, as for any other.
Parts that are erased are left alone.

**Test.** `test_a_cell_that_went_back_empties_its_part_of_what_was_erased_since` in `tests/launcher/test_restoring_cells.py`, which fails without the fix.
