# A later upload made a finished rebalance count against a new one

**Fixed.**

**Found by:** an independent test of rebalancing, pauses and stops, by a model

**How it showed:** A file was uploaded to the store and joined a dataset that had moved away. Until that spare copy was deleted, a new rebalance moved nothing and reported success.

**Cause:** Progress counted every copy of those datasets at the store, and all of an unfinished rebalance counts towards the next.

**Fix:** Only copies from before the rebalance count.

**Test:** `tests/transfers/test_steering_crossed.py`, `test_a_finished_rebalance_is_not_revived_by_later_uploads`. It failed without the fix.
