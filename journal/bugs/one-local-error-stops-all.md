# One local file's error ended a whole upload or download

**Found by:** an independent test of the clients, by a model

**How it showed:** A bare `OSError`, no result, and none of the other 599 files moved.

**Cause:** Only the store's failures were caught for each file.

**Fix:** One wrapper around each file's work records a local error in `failed`. After a full disk, the rest fail without being
fetched.

**Cost:** None.

**Test:** `tests/cli/test_single_failures.py`, `test_one_local_error_fails_one_file`. It failed without the fix. Its script exited
0 afterwards.
