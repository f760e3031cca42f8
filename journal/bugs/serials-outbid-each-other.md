# Crossings at once made the cells' serials grow exponentially

**Found by:** [the mix on 16 cells](../nine-hundred-million.md) at K = 400. No release had it.

**How it showed:** Twelve sessions of a cell were drawing serials at any time, and half the uploads were late or failed. Each cell drew 240 million in two minutes. After 4.3 billion they would have run into the half that holds the grid's revision.

**Cause:** A crossing brings each of its cells up to the highest serial among them. It skipped the whole gap that it had seen, and so did every other crossing that had seen it. That cell was then far ahead of the rest.

**Fix:** Skipping stops at the highest serial.

**Test:** `cells/test_across.py`, `test_crossings_at_once_level_serials_without_passing_the_highest`.
