# Nobody could sign in at an issuer like INDIGO IAM

**Found by** an independent test against INDIGO IAM's source, by a model.

**How it showed.** After the person had approved, the token was refused for its audience. It was shown with a mock, not with IAM itself.

**Cause.** Kestrel named the audience only in the device request, and IAM reads it from the token request.

**Fix.** Every request for a token names it, renewals included.

**Cost.** None.

**Test.** `tests/cli/test_browser_login.py`, whose stand-in provider now takes the audience as IAM does.
