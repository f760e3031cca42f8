# A restore ended the locked rule of a file that was being uploaded at that moment

**Found by:** an independent check of a record of requests, by a model

**How it showed:** Seconds after the restore the file was given up, and its rule with it. `kestrel recover` registered it anew, with no rule.

**Cause:** The client's path had been deleted after its copy, so the upload seemed never to have arrived.

**Fix:** That of [restore-deletes-upload-in-copy](restore-deletes-upload-in-copy.md). The file is lost, with its rule, until it is recovered.

**Cost:** As there.

**Test:** `tests/transfers/test_upload_troubles.py`, `test_an_upload_that_was_open_at_a_restore_is_never_given_up`. It failed without the fix.
The reproducing script passes.
