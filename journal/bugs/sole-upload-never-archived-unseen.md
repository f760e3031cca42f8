# The status named no failure while a sole upload never reached tape

**Found by:** a lead from an independent test of the fixes to uploads, by a model

**How it showed:** In the test. The file was written to the buffer again and again.

**Cause:** Each writing has a new task, which has not failed and is not old. A sole copy [makes no rule stuck](tape-never-archives.md).

**Fix:** Once two writings have failed, the wait of a sole copy counts as a failure of its store, and shows as work that keeps failing until it is on tape.

**Cost:** Files that share its task are counted with it.

**Test:** `tests/transfers/test_pending_uploads.py`, `test_a_sole_upload_that_never_reaches_tape_is_a_problem`. It failed without the fix.
