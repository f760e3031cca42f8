# After a restore, the dataset that kept a name erased an upload for its twin

**Fixed.**

**Found by** an independent test of the fixes to restores and the upgrade, by a model.

**How it showed.** A dataset's name was made twice, and an upload for the second [joined the first](upload-joins-hidden-dataset.md). Cell 0 was restored with `--trust-backup`, from a backup in which the name led to the first.
The second was renamed and spared. The first kept its lifetime, which erased the upload.

**Cause.** The restore took the one that it renamed for the one that had been hidden. An older backup turns that round.

**Fix.** Nothing stored says which one a file was meant for, so the restore calls off the orders of both. `lost-DATE.csv` says so.

**Cost.** The owner must give the order again, and after each later restore that covers the renamed one, until that is erased.
A name near the longest is cut to make room for the suffix. Then each collection that begins with what is left is spared.

**Test.** `test_the_dataset_that_keeps_a_name_made_twice_erases_no_upload_for_the_other` in `tests/cells/test_mending.py`.
