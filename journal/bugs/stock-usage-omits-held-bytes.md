# Rucio's client was told that an account uses 0 bytes and has 0 left

**Found by** an independent test of the manual, by a model.

**How it showed.** An account whose quota was taken by files with no rule had no usage in the local and global calls.

**Cause.** The room subtracted held bytes, and the usage did not have them.

**Fix.** Both come from one sum, which also chooses the stores that are listed.

**Cost.** `files` still counts only locked copies: quotas keep no count of held files.

**Test.** `tests/cli/test_slips.py`: `test_rucios_usage_has_held_bytes_and_outlasts_a_store`.
