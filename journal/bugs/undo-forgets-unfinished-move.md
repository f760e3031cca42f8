# After an undo, a moving rule lost its old copy before it had the new one

**Found by** an independent check of a record of clients' requests, by a model.

**How it showed.** The only tape copies were deleted while the rule's new store was down.

**Cause.** Only the ended rule's leaving locks had guarded them.

**Fix.** The rule takes its former locks again: see [undo-guesses-former-locks](undo-guesses-former-locks.md), which also has the cost,
and the first fix, which failed.

**Test.** `tests/catalogue/test_tape_for_undo.py`, `test_a_rule_that_was_moving_keeps_its_old_copy_until_it_has_the_new_one`. It failed
without the fix. The reproducing script no longer shows the bug.
