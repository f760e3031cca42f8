# `download --overwrite` left wrong bytes under a link to another of the files

**Found by:** an independent test of earlier leads, by a model

**How it showed:** The link counted as already there, and its target was then replaced.

**Cause:** The link's own inode was protected, though its target's bytes had been checked.

**Fix:** With `--overwrite`, a name that is a link is fetched and replaced.

**Cost:** Such a link is replaced even if it led to the right bytes.

**Test:** `tests/cli/test_single_failures.py`, `test_overwriting_does_not_spoil_a_link_to_another_of_the_files`. It failed without
the fix. Its script exited 0 afterwards.
