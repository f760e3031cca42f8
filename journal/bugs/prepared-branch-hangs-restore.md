# A restore hung for good on what a lost cell had left prepared

**Found by:** a reading of the code, by a model.

**How it showed:** Cell 1 was lost while a crossing that it led was prepared in the others. `kestrel restore` of all cells then never ended, and every call to the cell that it was swapping waited behind it.

**Cause:** The swap waits for the live catalogue's transactions, and ends the sessions of slow ones. A prepared one has no session, and its steward cannot ask a leader that is empty, or already swapped and closed.

**Fix:** While the swap waits, the restore rolls back the branches of such leaders, in the database that it is about to replace.

**Test:** `launcher/test_restoring_cells.py`, `test_what_a_lost_cell_left_prepared_does_not_hold_up_the_restore_of_the_others`. It timed out without the fix.
