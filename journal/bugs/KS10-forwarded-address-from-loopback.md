# A local user escaped the password lock-out

**Found by:** the project's own review; shown again by an independent test of the API, by a model

**How it showed:** Each guess claimed another address in `X-Forwarded-For`, and none got 429.

**Cause:** `api.proxies` named loopback by default.

**Fix:** No proxy is believed unless it is named.

**Cost:** A proxy on the API's own machine must be named at the upgrade.

**Test:** `tests/api/test_signing_in.py`, `test_a_local_user_cannot_escape_the_lock_out_by_claiming_other_addresses`. It failed
without the fix.
