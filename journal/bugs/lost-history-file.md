# One lost history file made every later moment unrestorable

**Found by:** an independent test of earlier leads, by a model

**How it showed:** "recovery target timeline 2 does not exist".

**Cause:** The replay fetched it from the folder.

**Fix:** The restore writes the histories from its cut.

**Cost:** None.

**Test:** `tests/launcher/test_backup_of_three.py`, which now removes them. It failed without the fix. The reproducing script is clean
afterwards.
