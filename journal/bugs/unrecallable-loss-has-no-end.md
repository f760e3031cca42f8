# An upload that was lost for failing recalls could not be written off

**Not changed,** but for the manual. **Found by** an independent test of the fixes to uploads and markers, by a model.

**How it showed.** An upload that was larger than its tape's buffer became a lost file. A write-off was refused, since the verifier had yet to read it.

**Why it stays.** The tape has the file, with the right size and checksum, and a larger buffer would bring it back. A write-off would delete those bytes.
The refusal is the documented one, and an upload elsewhere mends the file. `docs/audit.md` said that it would be listed again in any case, and now says when.

**Test.** `test_an_upload_that_cannot_be_recalled_shows_as_failing_and_then_as_lost` in `tests/transfers/test_pending_uploads.py` shows that the bytes stay.
