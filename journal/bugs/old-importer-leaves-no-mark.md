# An import by 0.2's command into an upgraded server leaves no mark

**Fixed.**

**Found by:** an independent test of the fixes to uploads and the import, by a model, with a mock Rucio.

**How it showed:** A repeat with today's command locked a rule again, removed its lifetime and put back a removed limit. It exited with 0.

**Cause:** Only the upgrade marks an import that kept no values. `POST /v1/import/pause` cannot tell the two commands apart.

**Fix:** The mark is gone. Each account, store and rule has a record of its own, and one that exists without a record is only compared and recorded. So it does not matter which command made it, nor which others could be read. See [the import](../import.md).

**Test:** `audit/test_import_again.py`, `test_nothing_is_undone_after_an_import_that_left_no_trace_but_its_pause`.
