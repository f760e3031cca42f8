# While one cell of a spread dataset is away, `kestrel upload` and `kestrel register` can add no file to it

**Fixed.**

**Found by:** an independent test of the clients, by a model.

**How it showed:** Both commands tried for 60 s and sent nothing, though the dataset's home was well.

**Cause:** They read the dataset's totals to learn its kind. And the server read all parts before it said that their rule was there already.

**Fix:** The refusal of a taken name says its kind, and a duplicate rule is refused before any part is asked. If the dataset lacks the upload's rule, the upload still waits, since that rule cannot be stated.

**Cost:** None.

**Test:** `tests/cells/test_absent_cell.py`, `test_an_upload_learns_of_its_dataset_and_its_rule_without_every_part`. It failed without the fix.
