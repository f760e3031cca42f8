# A change to the grid hides that cell 0 has gone back

**Known issue (wrong answer).** If cell 0's disks are put back, and stores, accounts or settings are changed before any cell that has the lost changes answers, cell 0 is closed only if it lacks a name too. The cells then differ, so a pause or a suspension holds in only some. `kestrel check` lists the differences. Restore cell 0 alone.

**Narrowed.** `kestrel up` with `--set` or `--grid` made its change before the comparison, and so did this with all cells there. It now compares first.

**Found by** a model that tested [vouching](../vouching.md), on real processes. The order in 0.5 is the same.

**Cause.** Revisions are compared by number, and a cell 0 that has gone back gives the lost numbers out again.

**Weighed.** An unvouched cell 0 could refuse to change the grid. But then nobody could pause deletion or suspend an account while a cell is away.
A random id for each revision would do, if a cell checked its last one before it followed. Joining, leaping, crossings and restores would all have to carry it. Not built.

**Test.** `test_a_start_that_changes_a_setting_does_not_hide_that_cell_0_has_lost_one` in `tests/launcher/test_vouched_starts.py`.
`test_a_cell_0_that_has_lost_a_change_to_the_grid_shows_though_it_has_made_another` in `tests/known/test_several_cells.py` is expected to fail.
