# A file was shown a later end of its window than the real one

**Found by:** an independent test of changes across cells, by a model.

**How it showed:** After its cell's outage, a file's date was over 30 s after its dataset's. An undo before that date was refused as final.

**Cause:** The list read the part's copy of the erasure, by the part's clock.

**Fix:** The file's cell only names the datasets. Their erasures are read at their homes.

**Cost:** That list needs the homes of the datasets with which the file goes.

**Test:** `cells/test_waits.py`, `test_a_file_is_shown_the_date_of_its_datasets_home`. It failed without the fix.
