# A space report that was dated ahead was taken anew at each reading

**Found by:** an independent test of the connectors, by a model

**How it showed:** Kestrel wrote 5 MB where the one report said that 1 MB was free.

**Cause:** Its timestamp was lowered to the present, so it was always newer than itself.

**Fix:** Reports are told apart by their own timestamp, age from their first reading, and show a problem if they are over 10 minutes
ahead.

**Cost:** A column.

**Test:** `tests/transfers/test_space_reports.py`, `test_a_report_that_is_dated_ahead_is_taken_once_and_shown`. It failed without the
fix, and the reproducing script no longer shows the bug.
