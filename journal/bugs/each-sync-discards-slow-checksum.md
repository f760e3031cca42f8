# Each new sync made XRootD discard a checksum that it was slow to make

**Fixed.** Version 0.6 has the bug.

**Found by** a model that tested 0.6 on its own processes.

**How it showed.** An upload stayed pending while the server summed it seven times.

**Cause.** Each turn synced anew, and the truncation changes the date by which XRootD judges its cached sum.

**Fix.** [A path gets one sync](../one-sync.md), so later turns only check it.

**Cost.** None.

**Test.** `tests/transfers/test_failed_syncs.py`, `test_a_check_that_fails_costs_no_second_sync`.
