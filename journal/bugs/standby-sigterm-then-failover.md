# After a plain `kill` of the synchronous standby, nothing could fail over

**Found by** an independent check of a record of clients' requests, by a model.

**How it showed.** It stayed half shut down, and still confirmed commits. When the primary froze, nobody was promoted.

**Cause.** That of [primary-sigterm-hangs](primary-sigterm-hangs.md).

**Fix.** The same: each node's watchdog tends its own server.

**Cost.** None.

**Test.** `tests/launcher/test_stuck_processes.py`, `test_a_node_that_is_sent_sigterm_does_not_stay_half_open`, of which the
primary's case was seen to fail without the fix. The reproducing script is clean.
