# An import exited with 0 though a scope or a dataset was another account's

**Found by** a reading of the import, by a model.

**How it showed.** A scope and a dataset of the imported names existed under another account. The import put its files into that dataset, and reported nothing.

**Cause.** "It exists" was taken for "it was imported".

**Fix.** The owners are compared. A scope that differs is reported, and its files are imported all the same. A collection that differs is reported and gets no members, since its owner's rules and orders would act on them.

**Cost.** A collection whose owner was changed on one side only is no longer filled by a repeat.

**Test.** `tests/audit/test_import_again.py`, `test_a_scope_or_dataset_that_is_anothers_here_is_reported`. Seen to fail without the fix.
