# A repeated claim of a failed upload succeeded on the strength of an earlier one

**Found by:** a lead from an independent test of the fixes to uploads, by a model

**How it showed:** In the test. A file had been moved from a store, and other bytes were written there within the hour. The claim was refused, and its repeat succeeded.
The file itself was safe at the other store.

**Cause:** A claim that finds no open upload [succeeds if the file was listed there in the last hour](moved-upload-reported-failed.md).

**Fix:** That listing must also be later than the last path that was signed for the caller's account there.

**Cost:** A late claim is refused if its file has been moved on and its account has since begun another upload of it there.

**Test:** `tests/rucio/test_claims.py`, `test_a_late_claim_of_a_failed_upload_does_not_pass_for_an_earlier_one`. It failed without the fix.
