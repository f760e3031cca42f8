# A file that joined a part lost its window to the home's outage

**Found by:** an independent test of several cells, by a model.

**How it showed:** A file joined a dataset in its window, in another cell. The home was then down for a window. The erasure was final as soon as it was back.

**Cause:** The home hears of a part's restart by its age, which the part's clock counted during the outage. The part even forgot the note after a window of its own time.

**Fix:** `Timeline.before` leaves the home's gaps out of that age. No restart is forgotten while an older window is overdue.

**Cost:** A stop of all cells may count twice, and lengthen the window. The list shows the later date only once the first has been reached.

**Test:** `cells/test_waits.py`, `test_a_file_that_joined_a_part_loses_none_of_its_window_to_the_homes_outage`. It failed without the fix.
