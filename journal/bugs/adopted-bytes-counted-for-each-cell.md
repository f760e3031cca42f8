# With several cells, registering files makes room appear at a store that has none

**Fixed.**

**Found by:** an independent test of the catalogue's machines, by a model.

**How it showed:** A store reported 1 MB free. After 20 MB were registered there, Kestrel saw 21 MB of room.

**Cause:** The caller added the bytes in each cell, and each of those added them in all cells again.

**Fix:** Each cell adds them once, in a transaction of its own.

**Cost:** None. It saves a crossing.

**Test:** `tests/cells/test_as_on_one_cell.py`, `test_registered_bytes_are_added_to_a_reported_capacity_once`. It failed without the fix.
