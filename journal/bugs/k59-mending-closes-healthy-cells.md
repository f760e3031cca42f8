# A lost cell's restore can close healthy cells for the whole mending (K59)

**Known issue (stuck or slow).** If a lost cell led a change that only some others had committed, the rest answer no call while its restore mends them.

**Open.**

**Found by** a review of the documented limits, by a model.

**How it shows.** The lost cell led a change that only some others had committed. The rest answer no call until all are mended. If cell 0 or a directory cell was lost, that reads every name, which has not been timed on a large catalogue.

**Cause.** The verdict went with the leader. A cell that gives its branch up may lack what another shows, so it counts as restored. All closed cells open together.

**Weighed.** Opening it once its collections agree. Its loans of quota and the directory are then still unmended. Committing the branch instead needs proof that another did, which no cell keeps. Not built.

**Test.** `test_a_healthy_cell_stays_open_while_a_torn_crossing_is_mended` in `tests/cells/test_mending.py` is expected to fail.
