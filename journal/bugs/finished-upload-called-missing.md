# An upload that the verifier had just finished was said not to have arrived

**Found by:** the project's test of 600 uploads to a dCache, on a busy machine

**How it showed:** One file failed with "the store does not have it".

**Cause:** The API's check looked for the client's path after another check had listed Kestrel's copy, and the reaper had deleted
that path. That is inferred: the run's own logs did not show it.

**Fix:** A check that finds nothing asks the catalogue again before it says so.

**Cost:** None.

**Test:** `tests/transfers/test_upload_copies.py`,
`test_an_upload_that_the_verifier_finishes_while_its_claim_is_checked_has_arrived`, which forces that order. It failed with the
same message without the fix.
