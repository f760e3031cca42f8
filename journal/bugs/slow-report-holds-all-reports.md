# One slow space report held up all stores' reports

**Found by:** an independent test of the connectors, by a model

**How it showed:** A store that had made room stayed full.

**Cause:** All reports are noted together, and only each read had a deadline.

**Fix:** A whole reading has 30 s.

**Cost:** A slow report delays its round by that much, and is not used.

**Test:** `tests/transfers/test_space_reports.py`, `test_a_report_that_trickles_in_holds_up_no_other_for_long`. It failed without the
fix, and the reproducing script no longer shows the bug.
