# A cell on an old disk never got its rule

**Found by** a model that tested release 0.6.

**How it showed.** A rule that its collection's home had was never met, and the status said that all was well.

**Cause.** Only cell 0 and the directory cells were vouched for, and only for names, paths and the grid.

**Fix.** Every lone cell is compared with [the commits that it acknowledged](../acknowledged-commits.md), its branches of crossings included. One that lacks any is closed until it is restored, and the mending does the rest. The status names the restore, where at first it called the cell only silent.

**Cost.** Such a cell is away until the operator restores it. It is not noticed if every folder that knew goes back too.

**Test.** `tests/launcher/test_old_disks.py`
