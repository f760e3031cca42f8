# After an upgrade, deletion waited for all the work that fills in

**Symptom.** After an upgrade from 0.5, a cell with any path of a failed write expired, erased and deleted nothing until all its metadata was packed and its indexes were built. At the measured rate that is two days for 900 million files. No release had it.

**Found by** a model that read the migrations in order.

**Cause.** Fills were done in the order of their migrations, and the short one that deletion waits for came after the long ones.

**Fix.** Those that deletion waits for go first. So they may need no other fill.

**Test.** `test_a_fill_that_deletion_waits_for_goes_ahead_of_earlier_ones` in `tests/catalogue/test_fills.py`.
