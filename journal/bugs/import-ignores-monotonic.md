# A repeated import left a dataset that Rucio had made monotonic open to detaching

**Found by** a reading of the import, by a model.

**How it showed.** It exited with 0, and the dataset was not monotonic.

**Cause.** The flag was only read when the collection was made.

**Fix.** Each run sets it. It can never be cleared, so this undoes nobody's change.

**Cost.** None.

**Test.** `tests/audit/test_import_again.py`, `test_a_dataset_that_was_made_monotonic_there_becomes_so`. Seen to fail without the fix.
