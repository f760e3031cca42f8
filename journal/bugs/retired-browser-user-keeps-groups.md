# A retired person who signed in by browser kept her groups, and stayed an administrator

**Fixed.**

**Found by** an independent test of access, by a model. She was also listed in a shared account that had the default kind, `user`.

**Cause.** Only a name made an account plainly someone's own, and an issuer's identity never has one. Suspension and retirement each had a definition.

**Fix.** One function, `is_shut_out`, ranks a person's accounts by [what was true when they joined](../revocations.md). The upgrade shuts out those who were left in.

**Cost.** Someone who is alone in two `user` accounts is shut out with either.

**Test.** `test_a_shared_account_is_no_refuge_for_someone_whose_own_is_closed` in `tests/api/test_ways_back_in.py`, which fails without the fix.
