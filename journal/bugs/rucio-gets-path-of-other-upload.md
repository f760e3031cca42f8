# Rucio's client gets the path of an interrupted `kestrel upload`, and sends nothing

**Fixed.**

**Found by:** an independent test of uploads, by a model

**How it showed:** It found the stump there, and skipped the file.

**Cause:** Any attempt with no row in `signed_uploads` was taken for unused.

**Fix:** Only one that was opened for that client is. A path is signed for writing once, and a second request gets a new one.

**Test:** `tests/rucio/test_own_bytes.py`, `test_two_jobs_with_the_same_bytes_get_a_path_each_and_both_succeed`. It failed without the fix.
