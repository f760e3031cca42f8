# A rule whose part took over 2.5 s to read was never announced

**Found by:** reading the code, and then forcing the case. No release had it.

**How it showed:** The announcer said that a healthy cell was not answering.

**Cause:** It read parts by a glance, which must end before its own idle transaction does. The crossing that this replaced had 20 s.

**Fix:** A glance that fails is followed by a crossing. So the announcer takes up to 3 s longer to give up on a frozen cell.

**Test:** `cells/test_completion.py`, `test_a_part_that_takes_too_long_for_a_glance_is_still_read`. It shortens the limit: no part of that size was built.
