# A command that still ran with an earlier login ended the saved one

**Found by:** an independent test of the login, by a model

**How it showed:** An issuer that lets a refresh token work once refused the saved login's second renewal.

**Cause:** Both logins kept their newest refresh token in one file, and each wrote over the other's.

**Fix:** Each login has its own file. `kestrel logout` removes them all.

**Test:** `tests/cli/test_browser_login.py`, `test_a_command_that_still_runs_with_an_earlier_login_does_not_end_the_saved_one`. It failed without the fix.
