# At an XRootD cluster, a file with an accent in its path was said to be missing

**Found by:** an independent test on real servers, by a model

**How it showed:** It could not be registered.

**Cause:** The raw UTF-8 in `Location` was read as Latin-1, and sent as UTF-8.

**Fix:** The request's own path is kept, and any other raw byte of a `Location` is escaped.

**Cost:** None.

**Test:** `tests/drivers/test_odd_names.py`, `test_a_redirect_leads_to_the_file_that_was_asked_for`. Seen to fail without the fix.
The reproducing script is clean.
