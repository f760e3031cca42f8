# A lost file could be written off while its new upload was pending

**Found by:** an independent check of a record of requests, by a model, from reading the code

**How it showed:** By reading. The uploader had been told that Kestrel would finish it.

**Cause:** A write-off looked at the upload only as it looks at old remains.

**Fix:** A pending upload voids a write-off. A drain with `--dead` ends such an upload, so it cannot block one for ever.

**Cost:** A write-off waits until the upload has ended.

**Test:** `tests/transfers/test_upload_troubles.py`, `test_a_lost_file_is_not_written_off_while_its_new_upload_is_pending`. It
failed without the fix.
