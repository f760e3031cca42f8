# An upload confirmed files that an older order then destroyed

**Found by** an independent test of the clients, by a model.

**How it showed.** Files under `held erase` were uploaded to a new dataset. Their orders waited for its rule, and emptied the closed dataset
when that ended.

**Cause.** An upload did not look at a file's order, and an order could wait for ever.

**Fix.** An upload of a known file notes the serial of any erasure of it that has begun, and so does the owner's attachment to a dataset of
their own, which is all that Rucio's client sends. `judge` voids a noted order, and the expirer then lets it lapse. Cancelling it in the
upload would take the file and then the erasure's row, the reverse of the expirer's order. A lifetime that is not over stays, or repeating
an upload would cancel it.

**Cost.** One look-up for each file that is attached or uploaded again. Whoever still wants the file gone must ask again.

**Test.** `tests/catalogue/test_standing_orders.py`, `test_a_file_that_is_confirmed_again_outlives_an_earlier_order`. It failed without the
fix. The reproducing script no longer shows the bug.
