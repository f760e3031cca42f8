# A second "delete after" did not end the upload's rule

**Found by:** an independent test of erasure, by a model.

**How it showed:** The answer said that it would. The erasure waited for that rule for ever.

**Cause:** An order was dropped if the DID had an erasure that had begun.

**Fix:** It is queued, and begins like any other. See [the decision](../several-orders.md).

**Cost:** None.

**Test:** `catalogue/test_several_orders.py`, `test_a_second_delete_after_ends_the_second_uploads_rule`. It failed without the fix.
