# The drain of a tape store waited for ever for a failed archival

**Found by:** an independent test of deletion, by a model

**How it showed:** One replica stayed as being written, though the file had two other copies.

**Cause:** Writing it again waited for the store to be writable, which a draining one never is.

**Fix:** At a draining store it is given up if the file is available elsewhere. A sole copy is written again in spite of the
drain, and shows as an obstacle.

**Cost:** A sole copy leaves only once it has reached tape.

**Test:** `tests/audit/test_write_offs.py`, `test_a_drain_does_not_wait_for_ever_for_what_failed_to_reach_tape`. Seen to fail
without the fix. The reproducing script is clean.
