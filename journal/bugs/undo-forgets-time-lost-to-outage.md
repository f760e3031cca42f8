# An undo or a new lifetime forgot the time lost to an outage

**Found by:** an independent test of the fix for [lifetimes and absent cells](lifetime-runs-while-cell-is-away.md), by a model.

**How it showed:** A part was down for 60 s of a lifetime of 100 s. After an erasure and its undo, the rule ended 60 s early. So did a clause whose rule was extended.

**Cause:** Lost time was added only when an end was reached. Both changes began the reckoning anew without it.

**Fix:** An erasure remembers that much more time left. A new lifetime first puts the clauses off. Both also count an absence whose end has yet to be heard, which the first form of this fix missed.

**Cost:** One more statement for each, with several cells.

**Test:** `cells/test_waits.py`, `test_time_that_was_lost_is_still_owed_after_a_change`. It failed without the fix.
