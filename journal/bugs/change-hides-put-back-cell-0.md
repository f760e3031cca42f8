# A change to the grid hid that cell 0 had gone back

**Symptom.** Cell 0's disks were put back, and stores, accounts or settings were changed before any cell that had the lost changes answered. Cell 0 was then closed only if it lacked a name too.
The cells differed, so a pause or a suspension held in only some.

**Found by** a model that tested [vouching](../vouching.md), on real processes. The order in 0.5 is the same.

**Cause.** Revisions were compared by number, and a cell 0 that has gone back gives the lost numbers out again.

**Fix.** Each revision has a random mark, and names the mark before it. A cell follows only what comes after its own mark, and vouching closes a cell 0 whose revision of that number has another.
A restore of cell 0 from a backup that has the second revision takes the other cells' grid: their change was acknowledged, and its own never was.

**Weighed.** An unvouched cell 0 could refuse to change the grid. But then nobody could pause deletion or suspend an account while a cell is away.

**Cost.** One more read of cell 0 when a change finds that a cell has it already. Revisions from before the upgrade all have the mark 0.

**Tests.** `test_a_cell_0_that_has_lost_a_change_to_the_grid_shows_though_it_has_made_others` in `tests/cells/test_mending.py`, and
`test_a_start_that_changes_a_setting_does_not_hide_that_cell_0_has_lost_one` in `tests/launcher/test_vouched_starts.py`.
