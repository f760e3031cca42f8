# A claim read a whole large file through the API process

**Found by:** a review of the fixes to uploads and quota, by a model

**How it showed:** By reading: for a wrong checksum, an MD5 or a relay.

**Cause:** The API and the verifier ran the same check.

**Fix:** Above 100 MB the API leaves those to the verifier. A pending upload is queued for it at once, and judged without waiting
for its window.

**Cost:** Such an upload is answered `pending` first.

**Test:** `tests/transfers/test_upload_troubles.py`, `test_a_claim_leaves_the_reading_of_a_large_upload_to_the_verifier`. It uses
the new limit, so cannot run without the fix.
