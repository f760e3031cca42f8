# A file that another account's dataset kept went with no window

**Found by** an independent test of deletion, by a model.

**How it showed.** Both datasets became final at a resume, and the file was erased in that second.

**Cause.** A final dataset keeps nothing, but its files counted as released only once it had been emptied.

**Fix.** A file that is still in a final dataset which cannot take it counts as released now. Becoming final, and letting such a file go,
also restart the file's own erasure, which was missed if it had no other dataset.

**Cost.** None.

**Test.** `tests/catalogue/test_windows.py`, `test_a_file_gets_a_window_when_another_accounts_dataset_ends_at_the_same_time`. It failed
without the fix. The reproducing script no longer shows the bug.
