# A restored cell did not apply a newer subscription to its data

**Found by** an independent test of cells, by a model.

**How it showed.** A subscription that was added with `--existing` after a cell's backup gave that cell's datasets no rules after the restore.

**Cause.** A cell began its walk only on an update of `walks`. A restored cell gets the row as one insertion.

**Fix.** A new row counts as changed from no walks.

**Cost.** None.

**Test.** `tests/cells/test_following.py`: `test_a_cell_that_leaps_applies_a_new_subscription_to_its_existing_data`.
