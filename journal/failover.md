# Failing over in seconds without losing a write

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
- **Not mended:** when the standby's machine dies and holds etcd's leader, the election can outlast Patroni's 3 s of
  patience, and the primary steps down. That cost 7.8 s once, where about 1 s is usual.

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
