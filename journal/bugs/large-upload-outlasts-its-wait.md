# `kestrel upload` gave up on a large file that was being copied, and a repeat sent it again

**Found by:** a review of the fixes to uploads and quota, by a model

**How it showed:** By reading.

**Cause:** The wait did not depend on the size, and each start opened a new path.

**Fix:** `finish` says when a file waits only for its bytes to be copied or read, and the client then allows 2 s for each MB. A
start joins a pending upload whose copy is under way.

**Cost:** A new field in the answer.

**Test:** `tests/transfers/test_upload_troubles.py`, `test_a_repeat_joins_an_upload_that_is_being_copied`, and
`tests/unit/test_upload_wait.py`. The first uses a new field, so cannot run without the fix; the second failed without it.
