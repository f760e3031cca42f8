# A crossing stayed in one cell and not in another, though neither was restored

**Found by:** a reading of the code, by a model.

**How it showed:** Cell 1 led the closing of a dataset that was in cells 0 and 2. One of those committed, the process died, and cell 1 was lost. After its restore the dataset was closed in one part and open in the other, for good.

**Cause:** The backup lacked the verdict, so the prepared branch was rolled back. The mending looked only at collections that a restored cell has a share in.

**Fix:** A branch's name says how many the crossing has. If fewer are still prepared and the leader has gone back, a cell that holds one is closed, and mended like one that has gone back by a moment.
To close every cell with a prepared branch would be simpler, but would stop cell 0 after most losses under load. Nothing can say whether a missing branch was committed or never prepared, so the rest cannot just be committed.

**Test:** `cells/test_mending.py`, `test_a_crossing_that_one_cell_had_committed_when_its_leader_was_lost_is_in_all`. Both cases failed without the fix.
