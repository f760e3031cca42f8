# A standby promoted during a slow restartpoint acknowledged writes that no standby had

**Found by** an independent test of failover, by a model.

**How it showed.** As in [promoted-without-fence](promoted-without-fence.md), with no pause: a disk that took 30 ms for a sync
kept the checkpointer busy.

**Cause.** The same.

**Fix.** The same.

**Cost.** None.

**Test.** `tests/launcher/test_stuck_processes.py`, `test_a_node_promoted_with_a_busy_checkpointer_waits_for_a_standby`. Seen to
fail without the fix. The reproducing script is clean.
