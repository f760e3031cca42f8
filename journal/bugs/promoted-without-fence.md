# A promoted standby acknowledged writes that no standby had

**Found by** an independent test of failover, by a model.

**How it showed.** With its checkpointer paused, a new primary acknowledged 20 rules while no WAL left it. A second failover lost
them.

**Cause.** Commits wait only if a flag in shared memory is set, and only the checkpointer sets it, when it rereads
`synchronous_standby_names`. Patroni kept that empty on standbys and set it just before promoting.

**Fix.** `patient_patroni.py` never lets the setting be empty, so the flag is on from the server's start.

**Cost.** None.

**Test.** `tests/launcher/test_stuck_processes.py`, `test_a_node_promoted_with_a_busy_checkpointer_waits_for_a_standby`. Seen to
fail without the fix. The reproducing script is clean.
