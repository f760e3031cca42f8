# A healthy cell could stay silent for an API process

**Found by:** reading the code, and then forcing the case. No release had it.

**How it showed:** The cell still counted as silent after its bulletins were back.

**Cause:** The watch ends with an error if the cell returns unmigrated. It began again only while bulletins were missing or work there failed, and calls to a silent cell are refused before they can fail.

**Fix:** A silent cell is always watched.

**Test:** `cells/test_visits.py`, `test_a_cell_whose_watch_failed_does_not_stay_silent`. It sets that state directly.
