# A restore deleted the only copy of a confirmed file that was being copied at the restored moment

**Found by:** an independent check of a record of requests, by a model

**How it showed:** The file was given up as never having arrived, and its good copy was deleted with no witness.

**Cause:** The backup had the client's path as open and its copy as a leftover. The replaced catalogue had listed the one and
deleted the other, and the restored one knew of no answer to the client.

**Fix:** An upload that was open at a restore counts as acknowledged, so its file becomes lost and is never given up. If its path
is gone and it has a try, that is judged at once, and the rescue lists the copy. Otherwise the file keeps its datasets for
`kestrel recover`.

**Cost:** An upload that was open then and never arrived needs a write-off, or another upload, unless [the replaced catalogue shows that](restore-calls-unsent-upload-lost.md).

**Test:** `tests/transfers/test_upload_troubles.py`, `test_an_upload_that_was_open_at_a_restore_is_never_given_up`. It failed
without the fix. The reproducing script passes.
