# After an undo, a rule lost its copy at a draining store before it had another

**Found by** a model that read the code.

**How it showed.** The copy was deleted at once, and the rule went to the store of another rule.

**Cause.** What a rule that came back kept was a guess, from which drains were exempt. And it was placed without regard to its siblings.

**Fix.** It takes its [former locks](undo-guesses-former-locks.md) again, and their stores are its last resort. While the erasure stands, a
drain still waits for no undo.

**Cost.** Such a rule holds a drain up until it has moved, like any other.

**Test.** `tests/catalogue/test_undo_model.py`, `test_a_rule_that_must_leave_a_draining_store_keeps_its_copy_and_shares_no_other`. It failed
without the fix. A case of `test_an_unmet_rule_that_came_back_lets_a_spare_copy_go` had demanded this loss. Its rule now leaves another
store than the one with the spare copy.
