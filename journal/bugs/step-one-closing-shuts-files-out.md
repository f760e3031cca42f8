# The steps after a restore, in their order, left a closed dataset without its newer files

**Found by** an independent test of restores, by a model.

**How it showed.** A dataset got more files after the backup, and was closed. Step 1 closed it again, and `kestrel recover` then refused its files.

**Cause.** Files went back into a dataset that the replaced catalogue had closed only with several cells.

**Fix.** They do with one too. A dataset that was opened after the backup is listed as a `reopening`, which step 1 repeats.

**Tried.** Refilling any closed dataset. One that is first closed after the restore would then grow, against its owner's word.

**Test.** `tests/launcher/test_recovering_as_it_was.py`.
