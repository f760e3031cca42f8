# A restore called off erasures that the restored catalogue had acknowledged

**Found by:** a model, reading the restore to decide what the fault test may excuse.

**Cause:** A restored cell serves calls while it is compared. The comparison took every order that it found for the backup's, and so for one that may have been undone.

**Fix:** A restore notes the first serial that comes after it. With several cells that is the revision at which the cell opens, since the mending brings orders from other cells.
An order that has displaced a lifetime stays in doubt.

**Test:** `launcher/test_restoring_cells.py`, `test_an_erasure_that_is_asked_for_once_the_cell_is_open_again_stands`.
