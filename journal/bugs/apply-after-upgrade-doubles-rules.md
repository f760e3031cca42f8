# After the upgrade, `subscription apply` made a second rule where the first had been changed

**Found by** an independent test of the fixes to subscriptions, by a model.

**How it showed.** A rule that 0.2 had made was moved or given a lifetime. Applying the unchanged subscription made it again.

**Cause.** The fix of `subscription-apply-does-nothing` took only removed rules from the history. A changed one is no twin of the subscription's.

**Fix.** A rule with a change in its history counts as made too.

**Cost.** If such a rule's subscription has since got a longer lifetime for the same copies, `apply` does not give it that.

**Test.** `tests/catalogue/test_nothing_missed.py`, `test_a_rule_of_the_last_release_that_was_moved_since_is_not_made_again`. Seen to fail without the fix. The reproducing script is clean.
