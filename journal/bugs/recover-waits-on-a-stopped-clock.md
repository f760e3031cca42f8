# `kestrel recover` never took an upload that was open at the restore

**Fixed** before any release had it.

**Found by** a model that had not written [the one clock](../one-clock.md), by reading it and then trying it.

**How it showed.** It said "Its upload URL is still valid" and exited with 1, however long after the URL had expired. The file stayed unlisted.

**Cause.** It asked the replaced catalogue for the time. Nothing keeps that one's clock going, so it stands ten seconds after the restore.

**Fix.** The upload's end is turned into a time of day, by which its URL expires.

**Test.** `tests/launcher/test_restoring_again.py`, `test_an_open_upload_is_recovered_once_its_url_has_expired`. It failed without the fix.
