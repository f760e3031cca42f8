# The name of a file that was erased in a tape buffer was used again

**Found by** an independent test of deletion, by a model.

**How it showed.** An upload of other bytes was accepted under it.

**Cause.** `ending.end` made any provisional file abandoned, whatever ended it, and that frees the name.

**Fix.** Only an upload that never arrived is abandoned. Any order erases.

**Cost.** Erasing an unfinished upload spends its name too.

**Test.** `tests/catalogue/test_tape_for_undo.py`, `test_the_name_of_a_file_that_was_erased_in_a_tape_buffer_is_not_used_again`. It failed
without the fix. The reproducing script no longer shows the bug.
