# An heir's older lifetime ended a rule that she inherited

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The lifetime could only have waited for the leaver's rule. After the retirement it ended that rule, and all copies went.

**Cause.** `rules_ended` went by a rule's present account.

**Fix.** A rule's change of account is numbered like a right, and an order ends no rule that was gained after it. Migration 0093 finds older
changes in the history, which `tests/launcher/test_old_orders.py` tests.

**Cost.** The heir must ask again. A rule that changed hands before the upgrade counts as gained then, and is missed if that has left the
history.

**Test.** `tests/catalogue/test_standing_orders.py`, `test_an_order_does_not_end_a_rule_that_its_owner_has_inherited_since`. It failed
without the fix. The reproducing script no longer shows the bug.
