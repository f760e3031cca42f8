# A pending upload that its store lost before the copy left its dataset in silence

**Found by:** an independent test of the fixes to uploads and quota, by a model

**How it showed:** A whole upload to tape was answered `pending` while its copy was queued, and the store then lost it. No file was listed as lost,
and the rule was OK.

**Cause:** At a store that knows what it lacks, a missing upload was taken never to have arrived.

**Fix:** Only a whole upload is copied, so a recorded try at a copy shows that it had arrived. A pending one then becomes a lost file. One that was
never seen whole is given up as before.

**Cost:** None. For one that is lost before any try, see [upload-lost-before-any-copy](upload-lost-before-any-copy.md).

**Test:** `tests/transfers/test_upload_copies.py`, `test_a_pending_upload_that_is_missing_is_lost_if_it_was_once_whole`. It failed without the fix.
The reproducing script passes.
