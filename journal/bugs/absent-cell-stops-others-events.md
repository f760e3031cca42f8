# A cell that goes away amid a change to a spread dataset stops the event feed of the healthy cells

**Open.** No fix has been tried.

**Found by** an independent test of several cells, by a model.

**Kind:** crash or hang. **Promises:** CE7; running-cells.md: the feed needs cell 0, and goes on "without any other".

**Trigger:** One ordinary fault, default settings. Cell 1 dies while eight users edit rules on datasets that are spread from it. About one death in ten meets a commit, so the script reads cell 2's locks to time it. Random births serve only to spread the datasets.

**Expected:** A reader gets the events of cells 0 and 2.

**Got:** Datasets were made, filled and copied in cells 0 and 2. After 45 s the feed had given none of their events. They came once cell 1 was back.

**Runs:** 5 of 5 that ran to the end. **Control:** Passed. If cell 1 dies while its users are idle, the events come at once.

**Cause:** `catalogue/views/feed.sql:8` gives only events that are older than the cell's oldest open transaction. A branch that is prepared stays open until its leader is back. By reading, `webhooks.sql:32` stops the webhooks in the same way.

**Known in part:** K48 only infers this. Here it is shown.

**A fix to try:** Let the feed pass prepared branches, and give their events a place when they commit.

**Test.** `tests/known/crossings/absent-cell-stops-others-events.py`, which is expected to fail.
