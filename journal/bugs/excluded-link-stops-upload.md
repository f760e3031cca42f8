# A link to itself stopped an upload, even when it was excluded

**Found by:** an independent test of the clients, by a model

**How it showed:** "Too many levels of symbolic links", and nothing was uploaded.

**Cause:** Each entry was asked whether it is a folder, by a call that raises, before the patterns were tried.

**Fix:** An entry that cannot be followed is not a folder. It is then excluded, or reported with the other unfit names.

**Cost:** None.

**Test:** `tests/cli/test_single_failures.py`, `test_a_link_to_itself_can_be_excluded`. It failed without the fix.
