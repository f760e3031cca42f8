# A copied login worked again a minute after `kestrel account revoke`

**Fixed.**

**Found by** a reading of the manual's limits, and then shown on real processes, by a model. The copy renewed itself, and erased its owner's dataset.

**Cause.** A revocation was compared with the token's `iat`, which each renewal sets anew.

**Fix.** It is compared with `auth_time` too. A token without that is refused until an administrator lifts the revocation. See [the design](../revocations.md).

**Cost.** People sign in again after a revocation or a suspension. Where the issuer gives no `auth_time`, they wait for an administrator.

**Rejected.** A check at `/v1/login/renew`: the client is public, so a thief asks the issuer directly.

**Test.** `test_renewing_revives_no_sign_in_and_a_new_one_works` and the two after it, in `tests/api/test_ways_back_in.py`, which fails without the fix.
