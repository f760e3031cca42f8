# A "delete after" cancelled its dataset's lifetime

**Found by:** an independent test of erasure, by a model.

**How it showed:** The lifetime passed, its owner's rule stayed, and the data with it.

**Cause:** A DID had one row. The lifetime was put aside in a column whose date nobody looked at.

**Fix:** It has a row in `queued_orders`, is listed, and ends its rules when it is due. Migration 1342 brings back those that were put aside. See [the decision](../several-orders.md).

**Cost:** A few more statements for each batch that begins.

**Test:** `catalogue/test_several_orders.py`, `test_a_lifetime_ends_its_rules_although_a_delete_after_came_first`. It failed without the fix.
