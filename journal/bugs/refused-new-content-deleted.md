# New bytes at an adopted path were deleted as a bad replica

**Found by:** an independent test of the connectors, by a model

**How it showed:** The site wrote its next version to the same path. A download of the old file had it deleted within a second.

**Cause:** The reaper deleted an adopted path whatever lay there.

**Fix:** It first asks for the size and checksum. If they differ, the row is forgotten with no DELETE, and the bytes are a dark
file like any other.

**Cost:** Two requests and a look-up for each deletion of an adopted path. A damaged adopted file goes only through the audit. The
new bytes must be moved before they can be registered.

**Test:** `tests/audit/test_sites_files.py`, `test_an_adopted_path_is_deleted_only_while_it_has_its_files_bytes`. Seen to fail
without the fix. The reproducing script is clean.
