# A Parquet dataset's `_metadata` was read as data

**Found by:** a model that tested 0.6

**How it showed:** Each row was counted twice, and pandas failed.

**Cause:** `SCOPE~NAME` hid the `_` by which readers know such a file.

**Fix:** Such a member's path begins with `_`. Keeping every base name as a path's last part would have broken the patterns of programs that follow the manual.

**Cost:** Those members' paths change. The old ones still open.

**Test:** `tests/cli/test_filesystem.py`, `test_a_file_that_is_no_data_is_known_by_its_first_letter`.
