# A restored directory cell did not get the names of cell 0 back

**Found by:** a reading of the code, by a model.

**How it showed:** With the directory in a cell of its own, names that cell 0 had made since that cell's backup were said not to exist, and could be made again elsewhere.

**Cause:** The refill left out cell 0, whose rows answer for themselves only while it holds the directory.

**Fix:** It is left out only in that case.

**Test:** `cells/test_mending.py`, `test_a_directory_cell_gets_the_names_of_cell_0_back`. It failed without the fix.
