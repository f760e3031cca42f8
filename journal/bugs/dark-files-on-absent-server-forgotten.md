# Dark files on a data server that was away were forgotten

**Found by:** a review of the code for like mistakes, by a model

**How it showed:** In a test, they all left the count that makes a clean-up wait. `kestrel recover` left such files out without a
word.

**Cause:** The cleaner and `recover` believed "not found" at a cluster.

**Fix:** There a dark file is forgotten only when a dump lacks it too, or if Kestrel wrote it, has never seen it as dark, and
deletion is running. `recover` reports what it cannot find.

**Cost:** Files that the site removes stay counted until the next dump.

**Test:** `tests/audit/test_dark_evidence.py`, `test_dark_files_on_a_data_server_that_is_away_still_count`. Seen to fail without
the fix. It has no script. `recover` is tried in `tests/launcher/test_after_restore.py`, which was not run without the fix.
