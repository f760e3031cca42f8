# A revoked token worked again for a call in progress once it had expired

**Found by:** an independent test of the API, by a model

**How it showed:** A suspended administrator held back a body until her minted token had expired, and so lifted her own
suspension.

**Cause:** An expired token that the catalogue did not know was taken for merely expired, and judged by a looser test.

**Fix:** One test, `access.unrevoked`, judges by the token's row, which revocations delete and expiry leaves for a day.

**Cost:** Expired tokens' rows stay for a day, and a listing is cut off a day after its token's expiry.

**Test:** `tests/api/test_taking_access_away.py`, `test_a_revoked_token_stays_so_for_a_call_that_outlasts_it`. It failed without
the fix. The reproducing script now exits with 0.
