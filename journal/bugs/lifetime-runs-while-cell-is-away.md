# A lifetime ran on while another cell's outage refused every extension

**Found by:** an independent test of changes across cells, by a model.

**How it showed:** Each extension got a 503, and right after the outage the rule was gone.

**Cause:** `rules.expire` went by the home's clock alone. So did the ends of clauses and datasets' lifetimes.

**Fix:** When an end is reached, the time that was lost since it was set is added, once. See [the decision](../waits-across-cells.md).

**Cost:** A lifetime ends later by such outages. Its date moves only when it is reached, so until then the date shown is too early.

**Test:** `cells/test_waits.py`, `test_each_outage_of_a_cell_that_its_owner_needs_is_added_once`. It failed without the fix.
