# An upload that its tape store could not recall stayed pending for ever

**Found by:** a lead from an independent test of the fixes to uploads, by a model

**How it showed:** In the test, with a file larger than the buffer that had reached tape before it was copied, or before its copy was read. The status named no failure.

**Cause:** A failed recall blamed no store, so it counted as waiting its turn, and `verify.patience` did not apply.

**Fix:** A recall that the store fails is blamed on it, with its reason, and shows as work that keeps failing. After `verify.patience` the file is lost,
as [one that cannot be copied](uncopyable-upload-stays-pending.md) is. Its bytes stay, and the rescue goes on asking for them. A request that a store has forgotten blames nobody.

**Cost:** A file with whole bytes on tape can show as lost.

**Test:** `tests/transfers/test_pending_uploads.py`, `test_an_upload_that_cannot_be_recalled_shows_as_failing_and_then_as_lost`. It failed without the fix.
The test after it shows that a tape which is closed for reading holds no upload up. That passed before too.
