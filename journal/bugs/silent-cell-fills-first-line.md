# Patient calls for a silent cell got calls for healthy cells refused

**Found by** an independent test of lines and registrars, by a model.

**How it showed.** With 55 calls waiting for a closed cell, as Rucio's client's do, the same call for another cell was told that the cluster was busy.

**Cause.** Every call begins in cell 0's line, and kept that place while it waited.

**Fix.** It gives the place up first.

**Cost.** None.

**Test.** `tests/cells/test_api_frame.py`, `test_those_who_wait_for_a_silent_cell_keep_no_call_from_the_others`. Seen to fail without the fix.
