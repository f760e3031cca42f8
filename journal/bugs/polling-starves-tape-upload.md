# Asking about a tape upload kept it from finishing

**Found by:** an independent check of a record of requests, by a model

**How it showed:** Its copies failed at doubling intervals, at a healthy store, for as long as the client asked.

**Cause:** The API took each turn to copy a file that had left the buffer, and only the verifier recalls, after a failure of its
own.

**Fix:** At tape, the store is asked where the upload is before any try. The verifier recalls it, and the API leaves it alone.

**Cost:** One more question for each upload to tape.

**Test:** `tests/transfers/test_upload_troubles.py`, `test_a_claim_makes_no_try_at_an_upload_that_has_left_a_tapes_buffer`. It
failed without the fix. The reproducing script passes.
