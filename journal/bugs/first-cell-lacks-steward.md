# After `kestrel cell add`, cell 0 had no steward until the next start

**Fixed.** No release has it.

**Found by** a model that tested several cells.

**How it showed.** The status said "steward (cell 0): No steward is running". A crossing whose process died could have stayed prepared there, with its locks.

**Cause.** One cell needs no steward, and the supervisor started only the new cell's daemons.

**Fix.** It starts cell 0's steward when the plan gains a cell.

**Test.** `tests/launcher/test_adding_cells.py`: `test_the_first_cell_gets_its_steward_with_the_second_cell`.
