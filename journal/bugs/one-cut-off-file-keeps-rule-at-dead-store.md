# One file that was cut off kept all of a container's datasets at a dead store

**Found by** an independent test of the fixes to transfers, by a model.

**How it showed.** A container's rule for `A|B` lay at A, which died. One waiting file could not reach B, so six datasets that could did not move either.

**Cause.** Since 86fb37d3, the mover had the whole rule avoid every store that any of its files could not reach.

**Fix.** It does so only for a rule that keeps all together. Otherwise the placer asks for each dataset or file whether it needs a source that is cut off from the store.

**Cost.** That goes by a dataset's totals. One whose other files have several copies can hide a file that is cut off, and move.

**Test.** `tests/transfers/test_unwilling_stores.py`: `test_a_dataset_that_can_reach_no_other_store_stays_and_keeps_no_other_back`.
