# A pause that was stuck behind a change of quota did not stop a healthy cell

**Found by:** an independent test of changes across cells, by a model.

**How it showed:** A dead cell's prepared branch kept a limit from reaching cell 2, and so every later revision. Cell 2 made an erasure final during the pause.

**Cause:** A cell went by its own copy of the grid, however old.

**Fix:** Each batch that ends or deletes anything first reads cell 0's revision, and waits unless it has that.

**Cost:** One read of cell 0 for each batch. A cell that is stuck so frees no space until it has caught up.

**Test:** `cells/test_waits.py`, `test_a_cell_that_has_yet_to_hear_of_a_pause_ends_nothing`. It failed without the fix. So did `test_nor_does_it_delete`.

**Not chosen:** Letting a pause overtake other revisions. The serials of orders and rights rest on their order.
