# A cell 0 that was put back denied the other cells' newer names

**Found by** a model that read the fixes to put-back disks. Another showed it on real processes.

**How it showed.** Cell 0's only disk went back to a time with the same cells. The status said that all was well, five files of the intact cell 1 got 404, and a restore trusted that disk's word on access.

**Cause.** Cell 0 has the directory. It was [closed](cell-0-put-back-to-before-a-later-cell.md) only if it lacked a whole cell.

**Fix.** When one of its machines starts, cell 0 is compared with each other cell. It is closed if it lacks that cell's revision of the grid, or the claim of any of its newest 1,000 names.
Both are committed in cell 0 before another cell has them. A cell that has missed a restore counts for nothing, since it may be the one that went back. A dump of the closed cell will do for the restore.

**Cost,** until [vouching](../vouching.md) replaced this comparison. A machine of cell 0 starts up to 3 s later while another cell is away. That cell is compared once it answers, and until then its newer names are denied.
So they are by another machine's API in the seconds before the comparison. A disk that is swapped without a restart of Kestrel, or that of a directory cell, is not compared.
If only cell 0 had changed, nothing shows it, as with one cell on one disk.

**Test.** `test_a_cell_0_that_is_put_back_behind_another_cells_names_is_closed_and_needs_no_older_backup` in `tests/launcher/test_restoring_cells.py`,
and `test_a_cell_0_that_was_put_back_shows_by_another_cell_until_it_is_mended` in `tests/cells/test_mending.py`.
