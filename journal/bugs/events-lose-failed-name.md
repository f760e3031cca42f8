# `upload.failed` did not name a new file that never arrived

**Found by:** an independent test of earlier leads, by a model

**How it showed:** The event had no `did`, and no name in its detail.

**Cause:** Events keep a file's id, and an abandoned file's row goes.

**Fix:** For a file that was never verified, the detail begins with its name.

**Cost:** None.

**Test:** `tests/transfers/test_upload_copies.py`, `test_the_failure_of_a_file_that_never_arrived_is_told_with_its_name`. It
failed without the fix. Its script exited 0 afterwards.
