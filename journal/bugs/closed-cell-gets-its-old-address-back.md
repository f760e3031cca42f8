# A cell that was closed while it was down got its old address back

**Found by** an independent test of the launcher's fixes, by a model. It was never released.

**How it showed.** Cell 1 was down, was closed for births, and came back under a new host name. `kestrel check` had a breach, and from the next restart the cell got no daemons.

**Cause.** The fix of [renamed-host-stops-all-cells](renamed-host-stops-all-cells.md) writes new addresses in each cell, outside the log of the grid's changes. The log's entry for the closing had the whole row, so following it put the old address back.

**Fix.** A cell copies an address from cell 0 only with a new row. After that only a start or a restore changes it, by the machine's plan.

**Cost.** None.

**Test.** `tests/cells/test_following.py`, `test_a_readdressed_cell_takes_no_old_address_from_cell_0`.

**Tried or weighed.** Following only the columns that an entry changes. A cell that copies the whole grid would still take the old address from a cell 0 that has yet to restart.
