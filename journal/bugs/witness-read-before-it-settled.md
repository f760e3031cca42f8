# One power cut lost a confirmed upload whose replica had been read while it settled

**Found by:** an independent test of quick uploads, by a model

**How it showed:** In the test. A 4 MB upload was saved by a guard copy. In its ninth minute a reading of it was recorded, as after a reader's report, and then its store lost power and kept zeros behind the cached checksum.
A minute later the reaper deleted the guard copy, the only good one.

**Cause:** A witness had to be settled, and to have been read in the last three minutes. Nothing said in which order.

**Fix:** For a copy that was ever good, `sparing.read_lately` counts only a reading from after the witness had settled.

**Test:** `tests/transfers/test_second_sites.py`, `test_a_reading_from_before_a_witness_had_settled_lets_no_guard_copy_go`. Its case with a reading failed without the fix.
