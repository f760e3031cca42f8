# A snapshot from while the supervisor was dead did not show as old

**Fixed.**

**Found by** an independent test of the fixes to failover, by a model.

**How it showed.** The primary's supervisor was killed, and its programs went on. The standby lost power, and the primary's `catalogue-N/` was
copied. After five more rules the other two lost power, and the copy was put back. It served with the standby, without the rules.

**Cause.** Only the supervisor advanced [the count](kl6-short-step-back.md), and the etcd member can outlive it.

**A first fix** had the watchdog count too, in a second slot. The bug stayed for the case that both were dead or paused.

**Fix.** One small process counts, and runs the member as its tethered child (`ha/odometer.py`). The member dies with it, and depends on neither
supervisor nor watchdog. The member inherits a lock, so the next one does not meet the ports of one that is slow to die, and give up its disk for that.
`kestrel ps` shows the member's own id, so a signal that is meant for etcd reaches etcd.

**What was left,** and was [fixed later](k07-paused-counter-hides-old-disk.md). If that one process alone is paused while its child runs, nothing outside the disk changes. That is
[a whole machine that steps back](kl6-short-step-back.md). A kernel timer that kills a paused counter was weighed: it would also restart the member
of every machine that freezes for a while. So was keeping all of etcd in the machine's folder, which only renames the disk that must not step back.

**Cost.** A Python process for each node, and half as many synced writes.

**Tests.** `test_a_snapshot_from_while_supervisor_and_watchdog_stood_still_does_not_vote` in `tests/launcher/test_returning_disks.py`, and
`tests/unit/test_etcd_member.py`.
