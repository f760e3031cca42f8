# While a spread dataset's home is away, its new files are all sent there, and none can join it

**Fixed.**

**Found by:** an independent test of several cells, by a model.

**How it showed:** With its home stopped, all 99 uploads to a spread dataset got 503.

**Cause:** Births went to a dataset's home whether or not it answered. The loads that guide them list only busy parts.

**Fix:** If the home is silent, the other open cells are asked for a part. A registration no longer asks the home about a dataset that has a part already.

**Cost:** One more read for each batch of such uploads. `kestrel upload` and `kestrel register` still need the home, since they first make sure of the dataset's rule.

**Test:** `tests/cells/test_absent_cell.py`, `test_new_files_go_to_a_part_while_the_home_is_away`. It failed without the fix.
