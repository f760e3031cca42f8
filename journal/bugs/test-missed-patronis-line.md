# A test missed a line of Patroni's that PostgreSQL's lines followed

**Found by** a run of CI on a machine with a load of 200.

**How it showed.** `test_a_node_promoted_with_a_busy_checkpointer_waits_for_a_standby` waited 60 s for a promotion that had taken two.

**Cause.** The test, not the system. It wanted the log to end with Patroni's line. PostgreSQL writes to the same log, and 300 ms later began to report waits for locks, without pause.

**Fix.** It looks for the line anywhere after its fault.

**Cost.** None.

**Test.** The kept log has the line at 2 s. The race was not forced.
