# An undo window ran out while the catalogue's disk was full

**Found by** a model, in a test of 0.6 on real processes.

**How it showed.** Every undo got 503 until the window was over. With room again, the only copy was deleted.

**Cause.** The API's heartbeat changed one row in place, which needs no room.

**Fix.** A window counts only time between [receipts](../receipts.md). A receipt follows a trial that writes a temporary file.

**Cost.** See that page.

**Test.** `tests/cells/test_receipts.py`: `test_a_window_stands_still_while_no_undo_could_commit`.
