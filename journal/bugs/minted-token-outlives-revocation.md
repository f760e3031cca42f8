# Tokens minted with a revoked OpenID Connect token stayed good

**Found by:** an independent test of the API, by a model

**How it showed:** Tokens for root that were minted in the moment after `account revoke` worked for ten years.

**Cause:** Minting checked the membership of an issuer's token, but not the time of its revocation.

**Fix:** Every write now checks its token last, with its locks held. Administrators' routes and password changes ask the catalogue
on a second connection, and other writes do so if the process cannot vouch for the token. A session carries its token's `iat`.

**Cost:** One more statement for each write by an administrator's route.

**Test:** `tests/api/test_taking_access_away.py`, `test_an_issuers_token_mints_nothing_just_after_its_revocation` and
`test_an_administrator_cannot_lift_a_suspension_that_she_waited_behind`, which force the race. Both failed without the fix. The
reproducing script now exits with 0.

**Tried and failed:** Asking on the write's own connection cannot work: a sign-out or a password change would see its own
revocation.
