# An erasure that lapsed took its owner's lifetime with it

**Found by:** an independent test of erasure, by a model.

**How it showed:** An administrator erased a dataset and was suspended. The rules came back, and the lifetime did not.

**Cause:** `kestrel erase` overwrote the row. Nor did it remember that a rule which it ended said "delete after".

**Fix:** The earlier order is queued, and takes over. A rule that comes back by a lapse has its own order again. See [the decision](../several-orders.md).

**Cost:** Orders that 0.4 overwrote cannot be brought back.

**Test:** `catalogue/test_several_orders.py`, `test_the_owners_order_outlasts_anothers_that_lapses_but_not_an_undo`. It failed without the fix.
