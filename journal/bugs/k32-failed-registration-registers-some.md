# A registration that fails as a whole has registered some of its files (K32)

**Fixed.**

**Found by:** an independent test of stalls, by a model.

**How it showed:** With cell 2 down, a registration got 503, and two of its four files were then available.

**Cause:** Each cell commits its own files, and one cell's error was raised for the whole call.

**Fix:** If any cell has answered, the others' files each get that error. Kestrel's client sends those again, so it still outwaits a failover. Rucio's `add_replicas` has no answer for each file, and gets the first error as with one cell.

**Cost:** None.

**Test:** `tests/cells/test_absent_cell.py`, `test_a_registration_tells_which_files_it_has_registered`. It failed without the fix.
