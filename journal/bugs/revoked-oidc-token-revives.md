# A revoked OpenID Connect token worked again in an account that its person joined later

**Found by:** an independent test of the API, by a model

**How it showed:** The old token got 401, and then 200 as the new group.

**Cause:** The time of a revocation was kept on each membership, and a new one had none.

**Fix:** `revoked_people` keeps it by the person's name, with one row for everybody after a restore.

**Cost:** At the upgrade, a membership's time counts for the whole person, so a few tokens must be fetched again.

**Test:** `tests/api/test_taking_access_away.py`, `test_joining_another_account_revives_no_issuers_token`. It failed without the
fix. The reproducing script now exits with 0.
