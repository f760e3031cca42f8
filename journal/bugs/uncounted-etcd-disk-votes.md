# A snapshot from while the supervisor was dead did not show as old

**Found by** an independent test of the fixes to failover, by a model.

**How it showed.** The primary's supervisor was killed, and its programs went on. The standby lost power, and the primary's `catalogue-N/` was
copied. After five more rules the other two lost power, and the copy was put back. It served with the standby, without the rules.

**Cause.** Only the supervisor advanced [the count](kl6-short-step-back.md), and the etcd member can outlive it.

**Fix.** The watchdog counts too, in a second slot of the same two files (`ha/odometer.py`). A disk that is behind in either slot is old. There is
no lock, so a paused counter holds up nothing. The watchdog makes no file on the disk, and leaves alone one that is behind. When a member joins
afresh, the supervisor brings the watchdog's slot up on the new disk.

**Cost.** Four more small synced writes a second. The watchdog also counts while the member is stopped, so a copy from such a time counts as old.

**Test.** `tests/launcher/test_returning_disks.py`, `test_a_snapshot_from_while_the_supervisor_stood_still_does_not_vote`.

**Still open: both counters are dead or paused,** while etcd, Patroni and PostgreSQL go on, from the snapshot until the machine stops. The same
three further faults must follow. `tests/known/test_catalogue_nodes.py` shows that such a disk passes, as an expected failure. Not tried: ending the
member with its supervisor. That would close it for a dead one, but not for a paused one, and a supervisor's death would then cost a vote.
