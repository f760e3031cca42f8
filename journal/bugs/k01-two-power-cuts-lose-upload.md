# Power cuts at two sites lose a confirmed upload

**Fixed.**

**Found by:** an independent test of losses, by a model

**How it showed:** An upload was confirmed in 3 s. Its site and its guard's lost power 10 s apart, and the file was lost.

**Cause:** A copy at a second site listed both, while neither was synced or settled.

**Fix:** A copy saves an upload only if it is synced, and guards prefer stores that sync. [The design](../saved-uploads.md) has the options.

**Cost:** With no such store in reach, an upload waits for the settling, 10 minutes by default.

**Test:** `tests/transfers/test_evidence.py`, `test_two_copies_that_are_neither_synced_nor_settled_confirm_nothing`. It failed without the fix.
