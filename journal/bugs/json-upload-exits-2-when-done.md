# `upload --json` exited 2 after uploading, if a name was not UTF-8

**Found by:** an independent test of the clients, by a model

**How it showed:** The result was replaced by a refusal.

**Cause:** JSON cannot hold the stray bytes of such a path.

**Fix:** Paths in JSON have those bytes escaped.

**Cost:** None.

**Test:** `tests/cli/test_single_failures.py`, `test_a_name_that_is_not_utf8_is_listed_in_json`. It failed without the fix. Its
script exited 0 afterwards.
