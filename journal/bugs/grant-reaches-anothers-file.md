# The right to register let an account add a copy to another's file

**Found by** an independent test of webhooks and rights to register, by a model.

**How it showed.** An account with the right for a scope registered its own bytes as a copy of a file that the scope's owner had made. By the code, that charges the owner and calls off the file's erasure, and only the size and adler32 need agree.

**Cause.** The right took the place of the check of the scope's owner, for existing files as for new ones.

**Fix.** For an existing file, the account must also own it or its scope.

**Test.** `tests/operations/test_workflows.py`, `test_a_grant_gives_no_hold_on_anothers_file`.
