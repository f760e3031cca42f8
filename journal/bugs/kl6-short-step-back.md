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
`test_a_disk_that_stepped_back_unnoticed_does_not_lead_while_the_other_holder_is_down`. Seen to fail without the fix. The reproducing
script is clean.

**Tried and failed.** Not built: comparing inside Patroni. Its crash recovery first adds a checkpoint to the old timeline, which
can hide a missing commit.

## An old etcd disk

**How it showed.** The third node was away, and the primary's disk was copied. After more writes the standby died, the primary came back with
the copy, and the third node returned. These two members elected a leader that knew nothing of the time between, and the catalogue served
without an acknowledged table.

**Cause.** Etcd finds an old disk only through a leader that remembers it. And all checks of PostgreSQL's disk rest on etcd.

**Fix.** While a member runs, its parent counts twice a second, first on the member's disk and then in the machine's folder
(`ha/odometer.py`). A disk that is behind the folder counts as none: the member does not start until the other two have a majority and admit it
as a stranger. That covers a disk at `catalogue-N/`, or that folder, put back by more than half a second of running.
The member [dies with that process](uncounted-etcd-disk-votes.md).

**Cost.** Four small synced writes a second. The log [has since moved](../etcd-log.md) into the machine's folder, and the count guards that.

**Test.** `tests/launcher/test_returning_disks.py`, `test_an_old_disk_does_not_vote_with_a_node_that_was_away_since`. Seen to fail without the fix.

**Assumed not to happen: the whole machine goes back,** its folder too, while a second node is down and the third has been away since.
`tests/known/test_catalogue_nodes.py` shows it, as an expected failure. No fix lets the catalogue survive one dead machine:

1. Stop A, B and C in good order, and call the state of their machines a, b and c.
2. If B never starts again, that is one ordinary fault. So A and C, from a and c, must serve with no word from B.
3. If C is the one that does not start, A and B must serve in the same way. Let them acknowledge a write.
4. Now B dies, A is put back to a, and C starts. A and C hold a and c, and hear nothing from B, exactly as in 2. So they serve, without the write.

The argument does not depend on what a and c contain. So timelines, WAL positions, each disk's own record of the synchronous set, and C's
knowledge of A cannot help: none was written after step 1. Nor can clocks, since the stop in 2 may last as long. Naming one partner that A must
start with makes that partner's death stop the service. A record on the API's machines or in the backup folder is a fourth voter, which may be on
A, or be away itself: if A must hear from it, its death and one node's stop the service, and if not, the loss stays.
