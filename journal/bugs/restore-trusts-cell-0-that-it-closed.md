# A restore trusted a cell 0 that had been closed as put back

**Found by** an independent test of the fixes to restores and groups, by a model.

**How it showed.** Cell 0's disk went back to after a dump and before `cell add`. It was [closed](cell-0-put-back-to-before-a-later-cell.md), and restored from that dump. A removed member signed in again, and an erasure that had been undone was under way.

**Cause.** A restore took the live catalogue for put back only if it lacked something of the backup's.

**Fix.** It also does if that catalogue was closed for lacking a cell.

**Cost.** After such a restore, accounts are suspended and erasures are called off, as with any disk that was put back.

**Test.** `test_a_restore_takes_no_word_on_access_from_a_cell_0_that_was_closed_as_put_back` in `tests/launcher/test_restoring_cells.py`.
