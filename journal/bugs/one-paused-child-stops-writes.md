# One paused child of the primary stopped all calls

**Found by** an independent check of clients' records, by a model.

**How it showed.** As in [paused-walsender](paused-walsender.md), which was found separately.

**Cause.** The same.

**Fix.** The same.

**Cost.** One failover.

**Test.** `tests/launcher/test_stuck_processes.py`, `test_a_stuck_wal_sender_costs_one_failover`. Seen to fail without the fix.
The reproducing script is clean.
