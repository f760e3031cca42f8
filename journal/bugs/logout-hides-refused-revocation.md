# `kestrel logout` hid that the issuer had refused

**Found by** an independent test against INDIGO IAM's source, by a model.

**How it showed.** It said only "Logged out", and the refresh token stayed live.

**Cause.** Any refusal was taken for a token that is dead already. An issuer answers that case with a success.

**Fix.** Only Kestrel's own refusal is passed over. An issuer's gives the warning that the token lasts.

**Cost.** None.

**Test.** `tests/cli/test_browser_login.py`: `test_a_logout_says_that_the_issuer_refused_to_revoke`.
