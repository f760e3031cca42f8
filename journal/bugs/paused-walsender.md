# One paused WAL sender stopped the whole catalogue

**Found by** an independent test of failover, by a model.

**How it showed.** Every call got 503 for as long as the pause lasted, and nothing failed over.

**Cause.** A sender keeps its own time limit, so a paused one stays the synchronous standby's, and holds its slot.

**Fix.** The primary's watchdog ends its server when a standby's sender has shown no new reply for 10 s. A silent standby cannot
cause that, since a working sender then ends after 5 s. Any other process of a server that stays paused for a minute ends it too
(`stalls.py`).

**Cost.** One failover.

**Test.** `tests/launcher/test_stuck_processes.py`, `test_a_stuck_wal_sender_costs_one_failover`. Seen to fail without the fix.
The reproducing script is clean.

**Tried and failed.** Not built: a probe that commits. It would depose a sound primary for its standby's fault.
