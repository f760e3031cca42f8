# Failing over in seconds without losing a write

**Status:** in use, with the watchdog. Nodes that are [sick but alive](sick-machines.md) were dealt with later.

## The problem

Patroni's lease lasts at least 20 s, and the goal is under 10 s when the primary's machine dies or freezes. Safety comes
first, so we built both ways and gave them the same faults.

## The options

**The lease alone** is Patroni as designed. It is still there: `--set catalogue.failover_after=1h`.

**A watchdog** on the synchronous standby deletes the lease after 3 s of silence. This looks reckless, but to Patroni it
is the same as a lease that expired while the primary was paused, which it must survive anyway. Safety never rested on the
lease. It rests on the old primary needing that very standby to confirm a commit, and on a compare-and-swap of the key that
names the standby.

`python -m benchmarks.failover --seed 2`, both at once on a shared 32-core VM with a load average of 35 to 75. Seconds
without an acknowledged write, as median and worst:

| Fault | Lease alone, 5 each | Watchdog, 10 each |
|---|---|---|
| Primary's machine dead | 20.4, 23.6 | 3.9, 4.5 |
| Primary's machine frozen | 22.8, 25.1 | 6.1, 7.8 |
| Frozen for 2.5 to 6 s | 4.4, 4.7 | 4.3, 6.5 |
| Primary's PostgreSQL killed | 3.3, 3.7 | 3.4, 4.4 |
| Writes lost, over all eight kinds of fault | 0 of 78,558 in 40 faults | 0 of 168,920 in 80 faults |

Neither gave a stale read. We keep the watchdog. Its price is the third row: a short stall can now cause a failover that
takes longer than the stall would have. Of a frozen machine's 6 s, 2 s are Patroni asking the old primary whether it lives.

## What the soaks found

- **The third node can be ahead of the one that is promoted.** An early soak had one outage of 12.2 s, and a second one of
  11.8 s. We guessed that Patroni was waiting on the frozen etcd member. The logs of the second showed a promotion in 5 s,
  and then 6 s with nobody to confirm a commit: the third node had 96 bytes of WAL more, and had to be rewound. On a large
  catalogue a rewind would take far longer. Now the standby takes that WAL from the third node just before its promotion.
  That happened in 9 of the next 53 promotions.
- **Etcd's reads can stall after its own election.** One partition cost 11.7 s, and the watchdog had acted 5 s late. It
  read etcd once more before ending the lease, and the timing fits those reads timing out, while Patroni's lease was
  renewed. It now puts its conditions into the transaction and reads nothing. In the next 18 partitions
  ([failover/partitions.py](failover/partitions.py)) the worst was 7.2 s.
- **A catalogue that held every write, and would never start.** A test killed both standbys and then the primary, which
  returned with an old disk. On a busy machine the primary had just enough time to note that it had no synchronous standby.
  So the disk check rightly stopped it, and Patroni rightly promoted nobody. But every acknowledged commit is then on one of
  the two standbys. A primary that has lost its disk now compares them, and names the one that is ahead. Only it may: had a
  standby decided, a primary that was merely cut off could still have had commits confirmed by the other.
- **When a standby's machine dies and holds etcd's leader,** the election could outlast Patroni's patience, and the primary
  stepped down. That cost 7.8 s once, where about 1 s is usual. It is [mended](#a-primary-that-stepped-down-for-an-election).

## A primary that stepped down for an election

A test that freezes the spare once lost its primary, on a machine at a load of 50. We blamed the [sick-disk watchdog](sick-machines.md), and were wrong.
Thirteen freezes on two cores with 24 spinning processes and two syncing writers, on a real disk, caused no step-down. With etcd's leader moved to the spare first,
one of eight freezes did, with no added load. No watchdog had acted. Patroni had asked each member for a second, got no answer during the election,
and fallen back on its failsafe mode, which needs every node.

| Option | Verdict |
|---|---|
| `retry_timeout` of 9 s, and nothing else | Patroni divides it among the members, so a frozen one would cost each failover 3 s instead of 1. Read from its source, not built |
| Keep etcd's leader on the primary's node | Every loss of a primary would then need an election. Not built |
| Let the synchronous standby alone satisfy the failsafe | It would not help when that standby is the one that is lost. Not built |
| **9 s in all, and 1 s for a member** | Chosen. `patient_patroni.py` wraps one private method, and a test fails if either figure stops holding |

A primary that is cut off now runs for 6 s longer before it stops itself. That is safe, as it commits nothing without its standby.

## The disk check

The first design compared the end of the last whole WAL record with the position in etcd. We did not build it, because a
server under load flushes whole pages, so that position can lie inside a record that was never finished. A sound disk would
be set aside, and after a power cut perhaps all three. The check asks `pg_waldump` to read up to the position instead, which
takes one or two segments however much WAL there is. It set aside no sound disk in the 168 faults of the three last soaks,
21 of which killed all three nodes. With the check taken out, the test of an old primary loses acknowledged writes.

## An etcd member with an old disk

One way is to discard a member's disk at every start, which needs no detection. We decided against it without building it:
for a moment the group has two members, and losing one then is permanent. A member is replaced only when it has no disk or
has exited by itself, as etcd does when the leader's first heartbeat names entries that it lacks.

## Finding the primary

The drivers' own multi-host connection takes the first server that calls itself primary, and a deposed one does. Looking
only after a failure is not enough either: an idle daemon's unfenced polls succeed on a deposed primary for ever. So each
process asks all three servers for their timeline all the time, for three more connections and ten tiny queries a second.

## Where the remaining seconds went

[The costs at K = 20](failover/costs-before.md) missed the goals. Timed fault runs at K = 7 on 8 cores, read second by second beside the logs. Each figure is one fault.

| Found | Change | No write acknowledged, or copies late until |
|---|---|---|
| Patroni took 2.6 s to see that its PostgreSQL was dead | A refused connection counts as a second of silence | 3.3 s, then 1.8 s |
| The standby's Patroni waited 2 s for a frozen primary's | The watchdog asks during the silence, and blanks the address in etcd if no answer came. We did not blank it always: that question is what stops a failover when only the watchdog cannot connect | 6.8 s, then 4.4 s |
| A request to end the lease was lost in etcd's own election, and waited for | One is sent at every beat | 4.7 s, then 3.3 s at K = 5, when etcd may not have had to elect |
| A killed mover was back in 0.6 s, and waited out its predecessor's silence | It strikes off the workers of its machine whose processes are gone | Late until 5 s, then none at K = 5 |
| A machine that returned from a partition tripped every store's breaker, for up to 6 s. Its pings had failed, and its verdicts had waited for the catalogue | The deciding ping waits for the catalogue, and a verdict keeps for 3 s | Not timed apart. A test forces it |

Wrong guesses about the late copies that remain: movers did not hand stores over then, and their slots were not in slow start.
Some links' windows stood at 8 to 12, but 300 copies were in flight, and the cores were 93% busy even before the fault. Users
catch up at two or three times their usual rate, and the copies wait for a core. New connections cost the new primary about 2.5
core-seconds, partly because asyncpg asks about each array or enum type on each of them, at 5 ms a type. Sharing those answers
needs its private methods, so we left it.

That the rest was a want of cores was only a guess from [the run on eight of them](failover/costs-on-eight-cores.md). With 24 cores and
four times the load, no fault of the catalogue left copies late for over 4.6 s, which bears it out.

## Two long gaps on separate machines

We did not have their logs, so both were rebuilt in namespaces.

**21 to 24 s after all three lost power.** We first suspected the 20 s lease, but a plain blackout of 4 s took 8 to 11 s. Then we
let the standbys go first and the synchronous one return last. The old primary led again, so no process saw a change of primary,
and commits that had been sent waited on dead sockets for their 25 s deadline. The slowest call took 25.2 s, though others were
answered from 14 s on. With TCP keepalives it took 17 s. This fits the gap, but we did not get all writes to stop for so long.
The 14 s are the 4 s without power, and Patroni's own steps: asking the absent standby, crash recovery, a start and a promotion.

**46 s when each new primary in turn was cut off.** [failover/each_in_turn.py](failover/each_in_turn.py) cuts each for 12 s. While
two cuts overlap there is no majority and no standby. When the first node returns it must be rewound before it can confirm a
commit. In three rounds, writes resumed 0.1 s after the last cut ended, and none was lost. So such a gap is the cuts' own length:
two nodes were out at once, and waiting is the safe answer.

## Full disks on three nodes

Nothing was lost, but two things were wrong. An etcd member that stops for lack of room looked like one with an old disk, so two
members threw their disks away within a second of each other. And a primary that could not extend a table still had WAL segments
to reuse, so it kept the lead, and held each such write for 30 s. Now the member keeps its disk, the write is refused at once, and
the primary hands over. It does so once until there is room, or three full nodes would pass the lead round.

Looking at the disk was not enough. CI once freed the room between a member's end and that look, and the member was replaced for nothing.
The last line of its log now counts too. The look stays, since a full disk may not take the line.

## A rewind that is cut short

On separate machines (seed 66019, `6097c7e`), four power losses in 35 s caught both standbys in `pg_rewind`. Patroni removes a disk
whose rewind failed only if the primary still answers, and knows nothing of one that lost power. It started both as they were. They
never became consistent, and the watchdog had not yet cloned them when the primary's machine was destroyed, 52 s later. The catalogue
did not come back. That was more than the one lost disk that we assume, but only because two disks had been left useless for a minute.

The worse danger is a half-rewound disk that does start. PostgreSQL's manual says to take a fresh copy after a failed rewind.

So a sign is synced beside the data folder before a rewind, and removed if it succeeds or has not begun to change anything. A
signed disk is set aside and cloned. A file inside the folder would not do, since `pg_rewind` removes it. A plain file outside could outlive its
disk and condemn a good clone, so the sign is a hard link to the disk's `PG_VERSION`. The price is a full copy where a second rewind might have worked.

## A backend that outlived its server

In one run of the fault test, a backend was forked while its machine's processes were being killed. It waited for a lock that a dead
process held, so it never saw that its postmaster was gone, and it kept the shared memory. Crash recovery refused to run 75 times, and
the node never came back. The launcher had found left-overs only as children of a living postmaster. Now a backend is known by its
working folder and its title, and is an orphan if its parent is no PostgreSQL. Orphans are ended before each start and after each stop.
Patroni also starts a server without the launcher, so the watchdog looks once a second while there is no postmaster. Wrapping Patroni's
two ways to start would save that second, at the price of relying on more of its private methods. `tests/launcher/test_orphans.py` has both cases.

## A clone that confirmed commits

While no standby is named, Patroni sets `synchronous_standby_names` to `*`, which any receiver of WAL matches that reports a flushed
position. `pg_basebackup` reports one at the end of each segment if it has a slot, and by default it makes a temporary one. So with one standby
down and the other being cloned, commits were acknowledged that only the primary's disk could bring back. A review suspected it, and
`tests/launcher/test_clone.py` showed it. The clone now runs with `--no-slot`, and leaves it to the node's own slot to keep the WAL. The backup
was never affected: its `pg_receivewal` has no slot, and its `pg_basebackup` streams no WAL.

## Two faults that cost no data
Both showed in 1,009 faults on separate machines, and neither in the 1,046 just before them.

- **A standby that could never start.** It was rewound from a primary that had just been deposed, so its minimum recovery point lay on the abandoned
  timeline. The watchdog looked only for a server that runs and gets nowhere. It now also counts starts, and has a spare cloned again after six that never
  reach `running`. We did not match PostgreSQL's message, since any other damage to the disk wants the same cure. The test uses a broken `backup_label`, and fails without the fix.
- **Dead sessions filled the primary.** Our clients drop a connection after four silent seconds, and during a partition the server never hears of that. An idle
  session then stayed for the kernel's two hours. After one cut of 10 s, 41 of 60 old sessions were left. With the server probing after 5 s, 6 of 77 were.
