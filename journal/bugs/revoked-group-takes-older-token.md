# A revoked group account accepted an older token of someone who had never called

**Fixed.**

**Found by** an independent test of access, by a model. The token was from before a revocation and a suspension.

**Cause.** The time was kept on the memberships that existed then, and a group adds one at a person's first call.

**Fix.** The account has a row of its own in [`revocations`](../revocations.md).

**Cost.** A newcomer whose sign-in is older than the account's last revocation signs in again.

**Test.** `test_a_groups_revocation_reaches_someone_who_has_never_called` in `tests/api/test_ways_back_in.py`, which fails without the fix.
