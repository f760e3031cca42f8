# `kestrel login --token-file` hid why a token was refused

**Found by:** an independent test of the last release's programs, by a model.

**How it showed:** A token that lacked a scope was said to have expired or been revoked.

**Cause:** After a 401 the client tried to sign in again, and reported only that it had no password.

**Fix:** With no password it gives the server's reason, and then the command to run.

**Cost:** None.

**Test:** `cli/test_transport.py`, `test_a_token_that_cannot_be_renewed_is_refused_with_the_servers_reason`, which failed without the fix.
