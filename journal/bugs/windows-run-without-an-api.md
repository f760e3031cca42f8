# Undo windows ran out while no API process was up

**Found by** a model's reading, in an independent test of erasure and clocks.

**How it showed.** With the daemons up and every API process down, an erasure became final, and its last copies went. Nobody could have undone it.

**Cause.** Any process keeps the catalogue's clock going, and only other cells' outages were taken off a wait.

**Fix.** An API process's heartbeat moves `clock.attended_until` in cell 0, and records a gap as a silence of that cell. Every wait already allows for those. While a gap is open, none ends.
The other cells learn of both when they hear cell 0. Stopping the clock itself would also have stopped the daemons' leases.

**Cost.** One small update a second, and one read in each step of the expirer that has something due. A restart can add its few seconds to a wait. An API process that runs, but that users cannot reach, still counts.

**Tests.** `tests/catalogue/test_windows.py`: `test_time_without_an_api_process_does_not_count`. `tests/cells/test_waits.py`: `test_time_without_an_api_process_counts_in_no_cell`.
