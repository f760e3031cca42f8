# "Delete after" lost its tape copies while its erasure waited

**Found by** an independent test of deletion, by a model.

**How it showed.** Both tape copies were deleted seconds after the expiry, while another account's rule held the erasure up.

**Cause.** A waiting erasure keeps the tape copies of the rules that it ended, and the expired rule was not among those.

**Fix.** The expiry adds it to them. An undo skips it, since its time is over.

**Cost.** None.

**Test.** `tests/catalogue/test_tape_for_undo.py`, `test_delete_after_keeps_its_tape_copies_while_it_waits`. It failed without the fix. The
reproducing script no longer shows the bug.
