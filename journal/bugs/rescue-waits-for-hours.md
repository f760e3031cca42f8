# After brief trouble at a store, an upload with good bytes stayed lost for hours

**Found by:** an independent check of a record of requests, by a model

**How it showed:** The rescue's first try was due 17 minutes after 20 s of failed copies.

**Cause:** Its rest grew with every leftover at the store, the upload's own tries included.

**Fix:** Only tries since the upload ended, or the replica went bad, count. The same goes for writing a file to tape again.

**Cost:** None.

**Test:** `tests/transfers/test_upload_troubles.py`, `test_a_rescue_does_not_rest_for_the_tries_of_the_upload`. It failed without
the fix. The reproducing script passes.
