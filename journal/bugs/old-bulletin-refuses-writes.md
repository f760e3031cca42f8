# A steward that woke made fresh writes seem stale

**Found by:** reading the code, and then forcing the case. No release had it.

**How it showed:** The guard against stale calls said that the API process had been away, which gives the stock client's writes to that cell a 503 for a second or two.

**Cause:** A steward that is frozen between its heartbeat and its bulletin posts the old time when it wakes. An API process took that for its own last sign of life.

**Fix:** A process that has a heartbeat in the cell does not take the pulse of the first bulletin after a gap.

**Test:** `cells/test_visits.py`, `test_the_old_pulse_of_a_steward_that_wakes_makes_no_call_seem_stale`.
