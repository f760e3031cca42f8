# Ending another account's suspension revived a stolen login

**Fixed.**

**Found by** an independent test of the fixes to access, by a model. Its tokens had no `auth_time`, and its owner was a member of both accounts.

**Cause.** Making an account active lifted the revocation of all its members, whichever account's that was.

**Fix.** A person stays out while the revocation of any account of theirs stands.

**Cost.** None.

**Test.** `test_only_the_account_that_was_revoked_lifts_its_revocation` in `tests/catalogue/test_enrolment.py`, which fails without the fix.
