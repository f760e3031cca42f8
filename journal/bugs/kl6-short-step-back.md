# A disk that stepped back by a moment led, and writes were lost (KL6)

**Found by** an independent test of failover, by a model.

**How it showed.** The primary and its synchronous standby lost power. The primary came back first, with its disk as it was under
a second earlier, and 5 of 5 rules were lost.

**Cause.** The only check was against positions that Patroni records once a second. A synchronous standby that stepped back had
the same gap.

**Fix.** Before Patroni starts, a node that could lead asks the other holders, through etcd, where their WAL ends
(`ha/holders.py`). Their watchdogs answer from the disk, so no server need run. A former primary that is behind is set aside. A
standby that is behind waits for the primary to lead. A disk that is missing, unreadable or does not start counts as an answer. A
node that was stopped in good order does not ask: its disk has a seal that matches etcd's note of its latest start.

**Cost.** After both holders went down uncleanly, there is no service until both machines, or a replacement, are back. A former
primary with no named standby needs both others. The question takes a second or two.

**Test.** `tests/launcher/test_returning_disks.py`,
`test_a_disk_that_stepped_back_unnoticed_does_not_lead_while_the_other_holder_is_down`. Seen to fail without the fix. The find's
script is clean.

**Tried and failed.** Not built: comparing inside Patroni. Its crash recovery first adds a checkpoint to the old timeline, which
can hide a missing commit. An old etcd disk while a second member is down, which KL6 also names, is two faults among three, and
stays assumed away. No fix exists that keeps one dead node harmless: a machine with a whole old disk, and one that has been cut off since
that disk's time, hold exactly what they would if the third had died then. In that case they must serve.
`tests/known/test_catalogue_nodes.py` shows it, as an expected failure: the catalogue serves without an acknowledged table.
