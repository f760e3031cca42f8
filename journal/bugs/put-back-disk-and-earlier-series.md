# A disk that was put back went unnoticed if an earlier series was named

**Found by** a model that read the code, as a lead.

**How it showed.** An account that had been suspended after the disk's snapshot was active after a restore from
`FOLDER/catalogue/SERIES`.

**Cause.** Only the named series was asked whether the server had seen it.

**Fix.** So are all later ones beside it, and the end of the last unseen one is read to compare with.

**Cost.** That reading takes as long as the restore.

**Test.** `tests/launcher/test_restoring_further.py`, `test_a_disk_that_was_put_back_is_noticed_when_an_earlier_series_is_named`.
Seen to fail without the fix.
