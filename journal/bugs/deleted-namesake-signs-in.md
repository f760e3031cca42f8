# Revoking or deleting an account missed the identity that has its name

**Found by:** an independent test of the API, by a model

**How it showed:** An identity that was no member of its namesake account kept its group token after `account revoke`, and could
sign in again once the suspended account was deleted.

**Cause:** An account's own people were defined twice, and one definition tested only for suspension.

**Fix:** The view `own_accounts` defines them once, for shutting out and for revoking. Any status but active shuts a namesake out.

**Cost:** A person who has the name of a deleted account needs a new identity.

**Test:** `tests/api/test_taking_access_away.py`, `test_the_identity_with_an_accounts_name_is_its_own_even_if_it_is_no_member`. It
failed without the fix. The reproducing script now exits with 0.
