# A restore set `tokens.issuer` back to the founding value

**Found by:** an independent test of the operator's tools, by a model

**How it showed:** The setting changed with no note.

**Cause:** It was always written from the machine's plan.

**Fix:** It is taken from the replaced catalogue. If that cannot be read, the backup's stays if root's password there is the
cluster folder's, and otherwise the plan's is used. A change is noted.

**Cost:** None.

**Test:** `tests/launcher/test_restoring_again.py`, `test_a_lock_and_the_issuer_are_kept_and_all_other_changes_are_listed`. It
failed without the fixes, at an earlier step than this bug's. The reproducing script is clean afterwards.
