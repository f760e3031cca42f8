# `rule update --account` overlooked the new account's held bytes

**Found by:** an independent test of the fixes to uploads and quota, by a model

**How it showed:** An account with 10 kB held under a limit of 10 kB was given a rule of 10 kB.

**Cause:** Every change of account was taken for a retirement.

**Fix:** Only a retirement forces a rule on its heir.

**Cost:** None.

**Test:** `tests/catalogue/test_what_is_paid.py`, `test_a_rule_that_is_handed_to_an_account_must_fit_beside_what_that_holds`. It
failed without the fix. The reproducing script passes.
