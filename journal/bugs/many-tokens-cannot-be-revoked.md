# An account with 60,000 tokens could be neither suspended nor revoked

**Fixed.**

**Found by** an independent test of access, by a model. Each try timed out, and held up all sign-ins meanwhile.

**Cause.** Each deleted token updated the one row of `access_version`, and each update walked all the earlier ones.

**Fix.** The version changes once for a statement. The foreign key from a copy to its parent, which cost a statement for each token, is gone too: a copy matches every deletion that its parent does, and signing out walks the family.

**Cost.** None. The time still grows with the number of tokens, in proportion.

**Test.** `test_an_account_with_very_many_tokens_loses_them_all` in `tests/api/test_ways_back_in.py`, which fails without the fix.
