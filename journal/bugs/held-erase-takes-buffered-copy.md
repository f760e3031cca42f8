# `held erase --store` took a file that a tape store had too

**Found by** an independent test of deletion, by a model.

**How it showed.** The file was in the tape's buffer when it was chosen. Both copies were deleted after the window.

**Cause.** Only available replicas were counted.

**Fix.** A replica in another store's buffer, or being uploaded there, counts too.

**Cost.** None.

**Test.** `tests/catalogue/test_tape_for_undo.py`, `test_a_copy_in_a_tape_buffer_counts_when_held_copies_are_chosen_by_store`. It failed
without the fix. The reproducing script no longer shows the bug.
