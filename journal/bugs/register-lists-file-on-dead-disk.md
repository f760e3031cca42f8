# At dCache, files on a dead disk were registered

**Found by:** an independent test of the connectors, by a model

**How it showed:** The rule was OK, and every download failed.

**Cause:** Registration asked only the database of names.

**Fix:** At kinds whose checksum does not show that the disk is alive, a file on disk must serve a byte.

**Cost:** The store opens each file.

**Test:** `tests/audit/test_sites_files.py`, `test_a_file_on_a_dead_disk_is_not_registered`. Seen to fail without the fix. The
reproducing script is clean.
