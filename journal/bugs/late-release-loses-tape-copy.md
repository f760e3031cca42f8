# Files that were released late lost tape copies

**Found by** an independent test of earlier tests' leads, by a model.

**How it showed.** Hundreds were deleted at the moment when the dataset's window ended, although those files could still be saved.

**Cause.** A final erasure kept no tape copies, and the files get their own windows only page by page afterwards.

**Fix.** A file's tape copies stay for as long as it is in a final dataset.

**Cost.** While such a dataset is emptied, the reaper looks at its kept files every 5 s.

**Test.** `tests/catalogue/test_tape_for_undo.py`, `test_they_stay_while_a_final_dataset_has_yet_to_give_the_file_its_own_window`. It failed
without the fix. The reproducing script no longer shows the bug.
