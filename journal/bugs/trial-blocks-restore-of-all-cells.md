# After a trial restore, several cells could not be restored together

**Found by** an independent test of the fixes to restores, by a model.

**How it showed.** A restore to a moment before the trial said to name a series. Naming it failed at cell 1.

**Cause.** [Our fix](trial-shadows-real-backup.md) asked before it looked at `--to`. And a named series was only ever one cell's.

**Fix.** A moment that only one series holds needs no question. If cell 0's series is named, each other cell takes the series of the server that
cell 0's backup lists for it.

**Cost.** A machine that does not restore cell 0 replays that cell's backup too, to read the list.

**Test.** `test_a_trials_series_does_not_pass_for_the_one_that_went_on_beside_it` and `test_each_cell_takes_the_series_of_the_cluster_that_was_named`
in `tests/launcher/test_backup_folder.py`.
