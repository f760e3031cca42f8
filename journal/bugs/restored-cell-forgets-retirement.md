# In a restored cell, an account that had been retired since had its data again

**Fixed.**

**Found by** a reading of the code, by a model, and then forced. The cell's files, datasets and rules went back to an account that was shut out and had no quota. The manual told the operator to retire it again.

**Cause.** Nothing recorded who the heir was.

**Fix.** The grid's table `handovers` does. Each cell notes for itself that it has done one, and that note goes back with it. The mending repeats those that are finished and not done, before the cell opens.
Running the whole retirement again was rejected: the account may be active again, and have newer data. For that reason too, a collection with a part in a cell that did not go back is left as the mending made it.
But all of the leaver's unfinished erasures whose home is that cell are called off.

**Test.** `test_a_cell_that_missed_retirements_gives_the_last_heir_just_what_those_gave` in `tests/cells/test_mending.py`, which fails without the fix.
