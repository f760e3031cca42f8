# A primary stepped out for two nodes that could not commit, and stayed out

**Found by** an independent test of the fixes to failover, by a model. The fix for [the closed port](closed-port-keeps-lead.md) bred it.

**How it showed.** The third node could not connect to the synchronous standby, which stopped nothing. Then the primary's port was closed for 9 s. Writes stopped for 17 to 33 s after that had ended, and in one form until the standby's port was opened. No data was lost.

**Cause.** The standby complained if it reached the third node, but replication needs the other direction. And a node that was out took the other two to manage once one of them led, although nobody could confirm its commits.

**Fix.** Each watchdog says, in its connection's name, whether it reaches the synchronous standby. The standby complains only if the third node's does. A node that is out returns once the other two have not both replicated for 10 s.
Neither changes who may be promoted.

**Cost.** A primary that is out of reach keeps the lead while the third node cannot reach the standby, and writes wait, as they would after a failover. A sick node returns after 10 s if the third node takes longer than that to follow the new primary.

**Test.** `test_a_standby_complains_only_if_the_fault_is_not_its_own` in `tests/unit/test_fitness.py`, and `tests/unit/test_stepping_in.py`. With the reproducing script, writes resume within 0.6 s of the fault's end in both forms, with no failover. The closed port's script is still clean in both of its forms.

**Not chosen.** To count the pair as not managing at every beat in which one is not fed. A report from just before the failover could then settle it, and the third node's change of primary would end the rest at once.
