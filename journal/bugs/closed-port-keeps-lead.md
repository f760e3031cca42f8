# A primary that could feed neither standby kept the lead, though one was named

**Open.** No fix has been tried.

**Found by** an independent test of the fixes to failover, by a model.

**How it showed.** A firewall at the primary dropped PostgreSQL's port to and from both other nodes. Or its port was closed to the synchronous standby, and 4 s later to the third node. No write was acknowledged while that lasted, and switching the primary off did not help. No data was lost.

**Cause.** The sign that `half-cut-primary-keeps-lead` added needs reports from both standbys, over the port that is at fault. The standby's watchdog ends the lease, but the primary's Patroni takes it back. And `_choose_unless_just_left_alone` keeps the standby's name only if no WAL sender is left. They time out up to a second apart, so Patroni can empty `/sync` in favour of one that is as dead. `flaw_of_primary` also returns for want of a spare node before it looks at `unfed`, which was seen once.

**What may mend it.** Count a primary as alone if its remaining followers have stopped replying, and let it not take back a lease that its named standby has ended.

**Test.** `tests/known/failover/closed-port-keeps-lead.py`, an expected failure. It needs root.
