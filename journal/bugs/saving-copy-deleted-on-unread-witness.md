# A verified copy in a tape's buffer is deleted on a disk copy that a power cut spoilt

**Fixed.**

**Found by:** an independent test of uploads, by a model

**How it showed:** The buffered copy was given up, and deleted as "left over". The listed copy had only zeros.

**Cause:** Giving a copy up forgot that it had passed its check. And for a failed write, the witness's own writing counted as its reading.

**Fix:** `discard` and `condemn` keep the time of the check. At a store that settles, only a reading after the settling counts, whatever is to go.

**Cost:** A failed write may cost one reading of its witness.

**Test:** `tests/transfers/test_evidence.py`, `test_a_copy_that_was_given_up_does_not_go_on_the_writing_of_its_witness`. It failed without the fix.
