# A suspended person got a new account by browser, if a colleague was a member of his

**Fixed.** An earlier fix caused it, and no release has it.

**Found by** an independent test of the fixes to access, by a model. He then wrote as his group.

**Cause.** An account passed for another subject's as soon as that was its first member from the issuer.

**Fix.** It must be that subject's only own account. A closed one must have been made for them by a group.

**Cost.** More namesakes wait for an administrator.

**Test.** `test_a_deputy_in_someones_account_does_not_earn_them_a_second` in `tests/catalogue/test_enrolment.py`, which fails without the fix.
