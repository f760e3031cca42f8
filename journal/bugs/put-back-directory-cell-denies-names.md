# A directory cell that is put back denies newer names

**Known issue (wrong answer).** If all disks of a [directory cell](../../docs/running-cells.md) are put back, newer names of the other cells get 404 until it is restored. With cell 0's disks that lasts only until its machine has started and heard from those cells.

**Open.**

**Found by** the model that made [the fix for cell 0](put-back-cell-0-denies-newer-names.md).

**How it shows.** With `cells.directories`, every disk of such a cell goes back. Names that were made since get 404, although their cells have them. `kestrel restore --cell N` makes the directory anew.
Cell 0 does the same until one of its machines has started and heard from the name's cell.

**Cause.** Only cell 0 is compared with the others, and only by its launcher.

**Not tried.** A directory cell's machines could compare its share of each cell's newest claims in the same way. To leave no gap, a cell would have to answer nothing after a start until it has been compared, so one that is away would stop all.

**Test.** `test_a_directory_cell_that_is_put_back_denies_no_name` in `tests/known/test_restores_and_imports.py` is expected to fail.
