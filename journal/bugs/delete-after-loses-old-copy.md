# A moving rule that said "delete after" lost its old tape copy while the erasure waited

**Found by** a model that read the code.

**How it showed.** The copy was deleted, though the new one had not been made.

**Cause.** Its expiry did not note where the rule may have had locks, as other erasures did.

**Fix.** Both ways of ending a rule put its [locks on record](undo-guesses-former-locks.md).

**Cost.** See there.

**Test.** `tests/catalogue/test_undo_model.py`, `test_a_moving_rule_that_says_delete_after_keeps_its_old_copy_while_the_erasure_waits`. It
failed without the fix.
