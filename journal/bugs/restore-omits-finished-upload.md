# A file whose upload was open at the backup was in no list of losses

**Found by:** an independent test of clients and the operator's tools, by a model.

**How it showed:** The restore reported no loss, so nobody ran `kestrel recover`, and a confirmed file was later given up.

**Cause:** The file's name in the backup was taken for the file.

**Fix:** Each file that has not arrived in the backup, and has in a replaced catalogue, is listed.

**Cost:** One more pass over the names.

**Test:** `launcher/test_restore_keeps.py`, `test_an_upload_that_was_open_at_the_backup_and_confirmed_since_is_listed`, which
failed without the fix.
The reproducing script is clean.
