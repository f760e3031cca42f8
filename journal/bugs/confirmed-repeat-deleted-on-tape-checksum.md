# Bytes that were sent again are deleted on a damaged tape copy's checksum

**Fixed.**

**Found by:** an independent test of uploads, by a model

**How it showed:** The repeat succeeded, its bytes were deleted with no recall, and no store had good ones.

**Cause:** `was_good` held only for what had been listed.

**Fix:** It holds for a client's path at which the store has shown the right bytes. The witness is then read and condemned, and the rescue takes those bytes.

**Cost:** A needless repeat at tape costs a recall.

**Test:** `tests/transfers/test_evidence.py`, `test_bytes_that_were_sent_again_mend_a_tape_copy_that_has_rotted`. It failed without the fix.
