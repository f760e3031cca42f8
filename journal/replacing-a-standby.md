# Replacing a silent standby in under a second

**Status:** in use (`launcher/ha/naming.py`, `decisions/nodes/standbys.py`). On separate machines [one cut cost 0.6 s](cells-on-separate-machines.md#a-silent-standby-and-a-silent-primary).

## The problem

When the synchronous standby's machine fell silent, every call stopped for 6 s. Patroni changes that standby only once PostgreSQL has dropped it, after `wal_sender_timeout`.
It then empties the name in etcd, lets the other confirm, sleeps for 2 s, and names it. A primary that died meanwhile [had no successor](bugs/swap-leaves-no-successor.md).

## The options

`python -m benchmarks.failover --rounds 6 --only frozen`, on a shared 32-core VM at a load average of 100 or more. Seconds without an acknowledged write, for each fault:

| | The standby's machine freezes | The primary's does | Lost |
|---|---|---|---|
| Patroni's way | 5.50, 5.65, 6.16, 6.30, 6.30, 6.35 | 3.55, 3.61, 3.61, 3.66, 3.86, 3.87 | 0 of 27,246 |
| Both standbys as a quorum | 0.04, 0.05, 0.05, 0.06, 0.06, 0.08 | 3.45, 3.67, 3.67, 3.79, 4.20, 7.98 | **257** of 26,750, and a stale read |
| **One name, moved quickly** | 0.49, 0.53, 0.53, 0.53, 0.77, 0.86 | 3.84, 4.07, 4.33, 4.42, 4.54, 5.44 | 0 of 25,948 |

The runs were made one after another, not alternately. In the last, a standby stays frozen for 6 s, as it did in the first. A shorter `wal_sender_timeout` was not tried. It would drop both standbys when the primary stalls, and leaves the 2 s without a name.

**The quorum** is [this patch](replacing-a-standby/quorum.patch) of commit `6c9a351a`: Patroni's quorum mode, less our hooks, which assume one name. It is ten times faster, and was not kept.

- It breaks `kestrel take-over`. [The trial](replacing-a-standby/take_over.py) stalls one standby's stream for a second, and then destroys the other two nodes. Under the quorum the command called
  the survivor complete, and 178 acknowledged writes were missing. To be right it would have to doubt every standby. With one name it said that writes may be missing, as 180 were.
- We had expected the trial to lose nothing in a plain failover. Its logs were not kept, so the cause of the 257 is unknown. One suspect is the hook that keeps a standby past the fork from confirming,
  which the patch removes. So this shows that the mode cannot simply be switched on, not that no quorum could be safe. A later run [found another cause](fault-testing/eased-and-untraced.md#why-the-quorum-lost-writes).

**A silent primary costs the same.** The table suggests 0.7 s more, and a new primary does now name its standby before it commits, which took 0.2 s in the one log that we read.
So commits `040cc91d` and `79d1bea8` ran that fault side by side, 12 times each, at a load of about 100. The old had a median of 4.3 s and a worst of 5.5, the new 4.2 and 5.3. That is too few to show 0.2 s.
Of each, 3 s are `catalogue.failover_after`, which we left: a false alarm there costs a rewind.

## Why it is safe

**The invariant:** the standby that etcd's `/sync` names has every acknowledged commit, and none is acknowledged while it names none. A fence is a commit, so this covers reads.
A promotion replaces `/sync` by compare-and-swap, and only the named standby may. The primary moves the name from A to B thus:

| Step | If the primary dies or is deposed after it |
|---|---|
| 1. Commits wait for both, by `2 (A, B)`. Once that holds, it reads its flush position X | A is named, and has all |
| 2. Once B has flushed X, it swaps `/sync` from A to B | Earlier commits are below X, and later ones reached both. So B has all, and so has A if the swap failed |
| 3. Commits wait for B | B is named, and has all |

- **Commits wait for one standby alone only after a swap that named it has succeeded.** That holds for going back to A too. So a request whose answer was lost can no longer take effect,
  and a restarted Patroni need remember nothing. If A's promotion came first, the swap fails, and the old primary waits for A for ever.
- **When does step 1 hold?** A reload is only a signal. In `syncrep.c` it is the WAL sender that releases commits, when it reads a reply, by its own copy of the setting. Its loop takes a pending reload before it reads replies,
  so under the old setting it can release only WAL that it had sent around the signal, which it had read as flushed before. The postmaster signals its children in rounds, so we wait until [three have reached our own session](bugs/crowd-keeps-new-primary-from-naming.md),
  and then read the setting back with X. Patroni sleeps for 0.1 s instead.
- **The file must be replaced whole.** Steps 1 and 3 are so close that a process may read `postgresql.conf` for the first while it is written for the second, and a checkpointer that finds no setting releases every commit.
  We guessed that Patroni empties it first. Version 4.1.6 renames a draft, and a test holds it to that.
- **After a promotion** the same steps run from `nobody`. Before, the third node confirmed for 2 s before it was named.
- **A standby that is gone** loses its name after 10 s if no other has taken it, since its disk check would else keep it down. The primary then notes its slot's position, the last that it confirmed. It is named again, even unfed,
  when it runs on this timeline and has replayed that far. Nothing was acknowledged in between.

`tests/launcher/test_confirming.py` stops at each step, on a real server.

**The price.** A standby that is cut off is left behind after half a second, not six. If the other two are destroyed a few seconds after such a cut, they have worked on, so `take-over` [doubts every survivor](bugs/cut-off-survivor-called-complete.md).

## What else took a second

| Found in the source | Change |
|---|---|
| Patroni looks once a second | The primary looks every 0.1 s, in the same thread, between rounds |
| Commits are released only by a reply, and with all writers waiting the next is up to a second away | A tiny commit follows step 3 |
| The silent machine may hold etcd's leader, and an election takes 1 to 2 s | The synchronous standby hands that lead on, to the third node if it is near and well |
| Patroni may be talking to the silent machine's etcd member | A primary returns to its own, if that is healthy |

Their gains were not measured apart.

## Not back and forth

A standby is silent only while it stands still and the other has more, so a slow primary blames neither. It gets 0.3 s, or 1.5 times the second longest stall that it came out of in the last five minutes.
The name does not return by itself, unless [the roles belong elsewhere](distance.md). So a standby that often stalls is replaced later, at worst after PostgreSQL's 5 s.

Under four writers, whichever standby was synchronous was stalled for 0.4 to 0.7 s, 30 times in a row. The first four stalls moved the name, and none after them did.

Three runs in network namespaces put first the synchronous standby and then both 100 ms away, under four writers, for 80 to 150 s. The name moved once in each, after 41 to 45 s.
In the two that we looked into, that was the roles' move to the node that had been nearer. Then the standby's cable was pulled:

| Run | Both standbys 100 ms away | All near | What it showed |
|---|---|---|---|
| 1 | 0.67, 0.57, 0.83 | 0.61, **1.96**, 0.54, **1.89** | A returning standby stands still while its segment is sent again. We infer that this counted as a habit, and it no longer does |
| 2 | **9.53**, 0.87, 1.41 | 0.59, 0.77, 0.65, 0.59 | With etcd far away, Patroni's rounds overran and left no time between them. Some is now kept |
| 3 | 0.59, 0.93, 1.52 | 0.72, 0.79, 0.57, 0.98 | At that distance the aim of 1 s is not always met. Nothing is watched while a round waits for etcd |

## Fault runs

With the catalogue's faults alone, on a machine at a load of 100 to 230. The code changed during the first three. None lost an acknowledged write or gave a stale answer.

| Seed | Faults | Breaches |
|---|---|---|
| 3601 | 19 | None |
| 3602 | 18 | No write for 48 s. Fenced reads were answered throughout, and most tries ran out in the test's own client, waiting for a connection |
| 3603 | 20, with cuts and power losses | No write for 37 s after all three lost power, of which 26 s passed before the promotion. And the final restore failed: it ends the daemons' sessions, and the primary stepped out because the verifiers seemed to reach only its standby |
| 3603, on the final code | 28 | Six of P4. Those that we read were deletions at S3 after the final restore, of copies from after its moment. The one file that we traced had been copied again. We suspect that the checker reads that store's log too far |
