# A restored cell erased files that the erasure it had missed had left

**Fixed.**

**Found by** a reading of the code, by a model, and then forced. A scope's owner erased another account's dataset, which took her file and left his.
After the files' cell was restored, his was erased and hers stayed.

**Cause.** An order was forgotten once its dataset was empty. So the mending made one up, in the name of the dataset's owner and with a new serial, which also covers rights gained since.

**Fix.** With several cells, each keeps such orders in `spent_orders`, and the mending hands on the very one. If none has it, the dataset is emptied and no file is erased.

**Cost.** A row for each erased collection and part, for good, beside the one that keeps its name.

**Test.** `test_a_cell_that_missed_an_erasure_takes_only_what_that_could` in `tests/cells/test_mending.py`, which fails without the fix.
