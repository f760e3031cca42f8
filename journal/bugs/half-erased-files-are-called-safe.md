# Files that an erased dataset had yet to take were called safe

**Found by:** an independent test of erasure, by a model.

**How it showed:** In a pause, the list and the undo said "not being erased". On resuming, the files were deleted.

**Cause:** Both looked only at the file's live datasets.

**Fix:** `erasure/forecast.py` serves every such answer, and knows of datasets that are being emptied. It says that a rule or an attachment still helps.

**Cost:** None.

**Test:** `catalogue/test_several_orders.py`, `test_a_file_that_an_erased_dataset_has_yet_to_take_is_not_called_safe`. It failed without the fix.
