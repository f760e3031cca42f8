# After an undo, a moving rule lost its old copy before it had the new one

**Found by** an independent check of a record of clients' requests, by a model.

**How it showed.** The only tape copies were deleted while the rule's new store was down.

**Cause.** Only the ended rule's leaving locks had guarded them.

**Fix.** The erasure notes where a rule that may be moving could have locks: wherever its account pays, since only the files know more.
Those tape copies stay while the erasure waits. After an undo, a file's copies there stay until that rule has its own, except at a draining
store.

**Cost.** Such a rule may keep other spare copies of its files until it is met.

**Test.** `tests/catalogue/test_tape_for_undo.py`, `test_a_rule_that_was_moving_keeps_its_old_copy_until_it_has_the_new_one`. It failed
without the fix. The tester's script no longer shows the bug.
