# An undo window ran out while the API was cut off from its cell

**Found by** a model, in a test of 0.6 on real processes.

**How it showed.** Every undo got 503, and the cell's own daemons deleted the only copy.

**Cause.** A heartbeat in cell 0 stood for all cells.

**Fix.** A window counts only time between [receipts](../receipts.md). Each cell gets its own.

**Cost.** See that page.

**Test.** `tests/cells/test_receipts.py`: `test_a_window_stands_still_while_no_undo_could_commit`.
