# An import by 0.2's command into an upgraded server leaves no mark

**Open.**

**Found by:** an independent test of the fixes to uploads and the import, by a model, with a mock Rucio.

**How it showed:** A repeat with today's command locked a rule again, removed its lifetime and put back a removed limit. It exited with 0.

**Cause:** Only the upgrade marks an import that kept no values. `POST /v1/import/pause` cannot tell the two commands apart.

**Fix:** None was tried. That call would need a new field, so that the server can mark or refuse an importer that lacks it.

**Test:** `audit/test_import_again.py`, `test_nothing_is_undone_after_an_old_clients_import`, an expected failure.
