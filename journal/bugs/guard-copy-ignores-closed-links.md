# Guard copies are sent over links that are off, so an upload stays pending with a second site in reach

**Fixed.**

**Found by:** an independent test of placement, by a model

**How it showed:** A store could send only to one hub. An upload there was still pending after a minute, since its guards were asked of seven other disks.

**Cause:** The choice of a guard never looked at links.

**Fix:** A copy behind a link that is off is worth nothing, be it a guard's or a rule's. A failing link is the last choice, and then the cheapest is taken.

**Cost:** None.

**Test:** `tests/transfers/test_stalled_links.py`, `test_no_guard_is_chosen_behind_a_link_that_is_off`. It failed without the fix.
