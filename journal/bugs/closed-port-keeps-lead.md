# A primary that could feed neither standby kept the lead, though one was named

**Found by** an independent test of the fixes to failover, by a model.

**How it showed.** A firewall at the primary dropped PostgreSQL's port to and from both other nodes. Or its port was closed to the synchronous standby, and 4 s later to the third node. No write was acknowledged while that lasted, and switching the primary off did not help. No data was lost.

**Cause.** The sign that `half-cut-primary-keeps-lead` added needs reports from both standbys, over the port that is at fault. The standby's watchdog ends the lease, but the primary's Patroni takes it back. And `_choose_unless_just_left_alone` keeps the standby's name only if no WAL sender is left. They time out up to a second apart, so Patroni can empty `/sync` in favour of one that is as dead. `flaw_of_primary` also returns for want of a spare node before it looks at `unfed`, which was seen once.

**Fix.** Both parts end in the ordinary failover to the named standby, so neither needs a new argument for safety.
- A primary whose synchronous standby has gone gives up its name only once the other follower has replied since. It writes a little WAL to prompt that.
- The named standby's watchdog says through etcd, twice a second, that it and the third node [reach each other](steps-out-for-pair-that-cannot-commit.md), that it cannot reach the primary, and that neither is fed. A primary whose own server answers steps out when that has been renewed for 2 s. It needs no report of its own from either.

**Cost.** The change to the other standby waits for one reply, which a sound one gives within about 0.2 s. Writes stopped for 10.5 s in the first form, and 15.6 s in the second.

**Test.** `test_a_primary_whose_port_is_closed_to_and_from_both_others_hands_over` in `tests/launcher/test_sick_node.py`, `test_a_standby_keeps_its_name_until_the_other_has_been_heard_from` in `test_confirming.py`, and the two on complaints in `tests/unit/test_fitness.py`.
The reproducing script showed both forms before, and neither after. Writes also went on, and none was lost, with 20 s between the two closings, and with the third node cut off first. A standby whose own port was closed caused no failover.

**Not chosen.** Never to take back a lease that the standby has ended. If the standby's own port is closed, that would promote the one node which nobody can follow.

**What was left.** A fault that reaches the second standby in the 2 s or so in which Patroni names neither was [fixed later](half-cut-primary-keeps-lead.md).
