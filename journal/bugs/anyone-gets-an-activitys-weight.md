# Any account could take a weighted activity's share

**Fixed.**

**Found by:** a model

**How it showed:** An operator gave an export the weight 4. Any user who labelled a rule with that name got four times the share too.

**Cause:** The weight went with the label, which a rule's owner chooses.

**Fix:** A weight above 1 counts only for administrators and for the accounts that the operator names. It is judged where the mover reads a rule's standing, so it also holds for subscriptions, older rules and rules that change hands.
Refusing the label would have broken programs that use it. A weight below 1 still counts for all, as a share beside the account's own.

**Test:** `tests/catalogue/test_unpaid_advantages.py`, `test_a_weight_above_1_is_for_administrators_and_the_accounts_that_are_named`. It failed without the fix.
