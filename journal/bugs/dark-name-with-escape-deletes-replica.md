# Cleaning up `run%207.dat` deleted the replica `run 7.dat`

**Found by:** an independent test on real servers, by a model

**How it showed:** At a real XRootD cluster, the locked, sole replica went, and the dark file stayed.

**Cause:** The redirector gives the path decoded, and the data server decoded it again.

**Fix:** Where a `Location` has the decoded path, the request's own is kept. Besides, a dark path that decodes to a replica's is
held, and goes only once the store tells the two apart.

**Cost:** Such a dark file needs an approval.

**Test:** `tests/drivers/test_odd_names.py`, `test_a_redirect_leads_to_the_file_that_was_asked_for`. Seen to fail without the fix.
The reproducing script is clean. Its store is quiet, so the fix of `known-N9-one-list-twice` alone would now hold the file. A copy in
which the operator approves all that is held is clean too.
