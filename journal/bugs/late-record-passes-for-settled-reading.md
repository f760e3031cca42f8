# A reading from before a power cut passes for a settled one

**Fixed.**

**Found by:** an independent test of losses, by a model

**How it showed:** A verifier was paused between a reading and its record. A cut spoilt the copy meanwhile, and the reaper then deleted the good one.

**Cause:** The verifier, the mover and the reaper all dated a reading by its record.

**Fix:** Each says when its look began, and `transitions.note_reading` dates it. [The design](../saved-uploads.md) says why not by its start alone.

**Cost:** A store that reads at well under 1 MB/s may have to read a large witness again.

**Test:** `tests/transfers/test_evidence.py`, `test_a_reading_that_is_recorded_late_lets_no_good_copy_go`. It failed without the fix.
