# A rescue listed a sole copy that had not settled

**Found by:** a review of the fixes to uploads and quota, by a model

**How it showed:** By reading: bytes that a rescue had just copied from a client's path were available at once, so a power cut
could lose them.

**Cause:** Only uploads went through the wait.

**Fix:** Any copy that a rescue finds on disk and that was never listed settles first, by the same transition as an upload.

**Cost:** Such a file comes back one settling time later.

**Test:** `tests/transfers/test_upload_troubles.py`, `test_a_rescued_copy_settles_before_it_is_listed`. It failed without the fix.
