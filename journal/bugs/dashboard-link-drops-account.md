# The dashboard's link signed in to the wrong account

**Found by:** an independent test of the login, by a model

**How it showed:** After `kestrel login --account higgs` at an issuer, the dashboard acted as the person's own account.

**Cause:** An issuer's token names no account, and the link carried only the token.

**Fix:** The link carries the account too, and the dashboard sends it with each call.

**Test:** `tests/dashboard/test_issuers_link.py`. It failed without the fix.
