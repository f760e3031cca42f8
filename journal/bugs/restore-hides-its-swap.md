# A restore that failed after its swap did not say that the catalogue was replaced

**Found by:** an independent check of a record of clients' requests, by a model, as a lead.

**How it showed:** It said only that the catalogue is not answering.

**Cause:** The comparison's error was passed on as it came.

**Fix:** It says that the backup is in place, and that `kestrel recover` finishes the restore.

**Cost:** None.

**Test:** `launcher/test_after_restore.py`, whose test of a restore that is cut short now demands those words.
