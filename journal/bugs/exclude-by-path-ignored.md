# `--exclude 'out/*.log'` was silently ignored

**Found by:** an independent test of the clients, by a model

**How it showed:** The logs were uploaded, with exit 0.

**Cause:** A pattern with a slash was compared with the file's own path only as plain text.

**Fix:** It is matched against that path as a pattern too.

**Cost:** None.

**Test:** `tests/cli/test_single_failures.py`, `test_a_pattern_may_have_the_path_as_it_was_typed`. It failed without the fix. Its
script exited 0 afterwards.
