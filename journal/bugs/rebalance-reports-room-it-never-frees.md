# A rebalance reported room that it never freed

**Fixed.** Version 0.6 has the bug.

**Found by** a model that tested 0.6 on its own processes.

**How it showed.** It said that 2 MB had left a store of adopted data that is not exclusive. None had.

**Cause.** It counted adopted replicas as bytes that can leave.

**Fix.** It passes over datasets with such replicas, and its refusal names the mark. A drain still calls such a store empty.

**Cost.** At such a store, one more look at each file's replicas.

**Test.** `tests/audit/test_exclusive_stores.py`, `test_a_rebalance_counts_on_no_bytes_that_would_stay`.
