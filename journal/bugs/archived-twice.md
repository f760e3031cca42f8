# One replica got two `replica.archived` events

**Found by:** an independent check of a record of clients' requests, by a model

**How it showed:** A file was uploaded to tape while a mover copied it there.

**Cause:** Both writes reached tape. The second was discarded, since the first was listed, and was announced all the same.

**Fix:** The verifier announces nothing for a replica that it discards instead of listing.

**Cost:** None. The file is still written to tape twice.

**Test:** `tests/transfers/test_upload_events.py`, `test_a_file_that_is_uploaded_to_tape_while_it_is_copied_there_is_archived_once`, which
failed without the fix.
