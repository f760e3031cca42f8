# With two cells, the erasure of a container of 240,000 datasets cannot be undone

**Fixed.**

**Found by:** an independent test of several cells, by a model.

**How it showed:** The undo got 503 after 35 s, with an idle-in-transaction timeout.

**Cause:** The totals of every dataset's parts were merged in one loop, even if nothing was spread. It took longer than a transaction may be idle.

**Fix:** Nothing is merged unless something is spread, and that loop is paced.

**Cost:** None.

**Test:** `tests/cells/test_as_on_one_cell.py`, `test_adding_up_many_datasets_parts_is_not_taken_for_a_frozen_process`. It failed without the fix.
