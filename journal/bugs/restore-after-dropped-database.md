# `kestrel restore` could not undo a dropped catalogue

**Found by:** an independent test of the operator's tools, by a model

**How it showed:** It ended with 'role "none" does not exist'.

**Cause:** The owner, the seal and the swap all needed the live database.

**Fix:** Without one, the owner is the URL's user, and the swap is a single renaming.

**Cost:** None.

**Test:** `tests/launcher/test_restoring_blind.py`, `test_what_no_catalogue_can_confirm_does_not_come_back[database]`. It failed
without the fix. The reproducing script is clean afterwards.
