# `held erase --undo` did not say that the dataset would take the files

**Found by:** an independent test of erasure, by a model.

**How it showed:** It said that the erasure was cancelled, and exited with 0. The files went with their dataset.

**Cause:** Its answer had `erasing` as a constant.

**Fix:** It asks the forecast for each file. The command names what is left, and exits with 1.

**Cost:** A few statements for each page.

**Test:** `cli/test_erasures_named.py`, `test_undoing_held_erasures_names_the_dataset_that_takes_them_anyway`. It failed without the fix.
