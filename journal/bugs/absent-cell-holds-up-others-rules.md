# While a cell is away, rules wholly in a healthy cell end minutes late: 10 s for each spread rule ahead of them

**Fixed.**

**Found by:** an independent test of a record of clients' calls, by a model.

**How it showed:** Twenty rules on spread datasets ran out while cell 2 was stopped. A rule wholly in cell 1 was still in force 150 s after its lifetime.

**Cause:** Only API processes learned that a cell was silent. A daemon waited 10 s for it in each try, and tries are made one at a time.

**Fix:** Each daemon watches a cell in which its work has failed or is slow (`runner/absences.py`). After 10 s without a commit it calls that cell silent, and its tries fail at once until the cell answers.

**Cost:** The first 10 s of an outage are still waited out, since a failover takes that long. After that, a daemon's read of that cell gives up in 3 s, not 30.

**Test:** `tests/cells/test_absent_cell.py`, `test_a_daemon_learns_that_a_cell_is_away_and_that_it_is_back`. It failed without the fix.
