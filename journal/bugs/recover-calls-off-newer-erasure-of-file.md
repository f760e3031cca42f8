# `kestrel recover` called off a file's erasure that was asked for after the restore

**Found by** an independent check of clients' records against the promises, by a model.

**How it showed.** A file joined a dataset after the backup, and its owner erased it after the restore. `kestrel recover` put it back, and the erasure lapsed.

**Cause.** That counted as its owner's attachment, which withdraws a file's orders. Only the dataset's newer erasure was looked for.

**Fix.** A file with such an order is left out. If the order is undone, another `kestrel recover` puts it back.

**Cost.** One more statement for each page of members. The command does not name these files.

**Test.** `tests/cells/test_mending.py`, `test_a_file_whose_erasure_was_asked_for_after_the_restore_is_not_put_back`.
