# Machines that are sick but alive

**Status:** in use. The figures are in [docs/performance/failover.md](figures/failover.md#machines-that-are-sick-but-alive).

## The problem
Dead and frozen machines cost 3 to 6 s. On nine separate machines at `0c053eb`, five lesser faults cost as long as they lasted.

| Fault | Cost | Why |
|---|---|---|
| The primary's disk hangs for 60 s | 61 s with no answer | The standby's watchdog asked `SELECT`, which needs no disk |
| The primary's or the synchronous standby's disk does 20 operations a second | 503 throughout | Nothing watched commit times |
| The primary is cut from the API machines | 503 throughout | The watchdog saw only what the standby sees |
| One of two daemon machines is cut from the stores | Half the stores were called sick | Its mover kept its leases, and any process could trip a breaker |
| One service machine's clock is 10 minutes ahead | Copies all but stopped | Stores refused its tokens, and it blamed them |

In each, one party's view was taken for the truth. The remedy is the same in each: compare with the others before acting.

## A catalogue node judges itself
The options below were reasoned about, with Patroni's source open. Only the last was built.

- **Make the standby's heartbeat a commit.** It is one line. But a slow commit cannot tell a sick disk from a busy one, nor the primary's disk
  from the standby's own. And ending the lease is not enough: the primary's Patroni is alive, and takes a free lease back at its next loop.
- **Ask Patroni for a switchover**, as a full disk does. That begins with a checkpoint and a clean shutdown, on the disk that hangs.
- **Tag a slow standby `nosync`.** The tag is in a file on that disk, and its etcd member may lead the others at its own pace.
- **The sick node kills its own servers.** That turns a grey failure into the one that thousands of faults have already tested, so it needs no
  new argument for safety. A wrong verdict costs one failover.

The way from the first slow sync to the kill must not touch the disk. So the processes are looked up beforehand, the log line comes afterwards,
and the supervisor is held back by a lock on a file that is already open. The lock also dies with the watchdog. Watchdogs tell each other of their disks
through the names of their connections to PostgreSQL, because etcd may be as slow as the sick node, and a new port would have changed every deployment.

**Sick or busy?** Comparing with the other nodes is not enough, since reads load only the primary, and would follow the lead round. So the device's own counters
decide: a disk that syncs slowly while doing less than one spinning disk can is sick. The limits of 0.2 s, 100 operations and 8 MiB are judgements, not optima.
A disk that has slowed to 150 operations a second is left alone.

**Who reaches the primary?** Every process already asks all three servers for their timeline three times a second. Its connections now carry its machine's name, so
each server knows who has just reached it. Counting only those questions would be wrong: an overloaded process can fail to renew that one connection while its pool
works. So any connection counts. The successor must be reached by at least as many machines of every role, which keeps the lead from passing back and forth.

## A store is down only if no mover reaches it
- **Health for each pair of machine and store**, with no shared breaker, would leave the API and placement with no answer to "is it down?".
- **A majority of machines** decides nothing with two, which is the usual number. One success is better evidence than any number of timeouts.
- **Chosen:** doubts travel in the heartbeat, so they cost no round trip and end with their process. Every mover pings a doubted store. The question goes out at the
  first missed ping, so a hung store trips no later than before. One that refuses connections now waits for the other movers, for 3 s at most.

Three things would have undone it. A copy's progress counted as an answer from its source, though that comes through the destination. Failures from during a cut
would have tripped a breaker just after it. And pings queued behind the process's own calls, so a verifier with 64 long checksums would have thought itself cut off.

## One time of day
- **The catalogue's clock for all** is simplest, but then a wrong clock at the primary stops every copy, where it had stopped only deletions.
- **Each store's `Date` header** is what tokens are really judged by, but does nothing for downtimes, and a store could move it.
- **Chosen:** the median of the machines and the catalogue. Between heartbeats it runs on the time since boot. The monotonic clock stops while a machine sleeps, and a reaper that woke would have sent a DELETE long after its time. The linter refuses `time.time()` in server code.

SQL still reads the primary's own clock. A primary whose clock both standbys contradict steps out, which bounds that error to some seconds, but what was stamped
in those seconds keeps its wrong date.

## What the runs found
- **Returning at once was wrong.** A primary that was cut from the services stepped in 2 s after its failover, and its rewind asked the new primary for a checkpoint
  in the middle of the backlog. The slowest call took 12.5 s. It now rests for 15 s. We guessed that this was the cause, but the next run still gave 11.9 s,
  so the backlog on four cores is the likelier one.
- **A killed server can stay silent.** One that hung in the kernel refused no connection, and the standby waited 3.2 s more. The node now gives up its own lease.
- **An idle throttled disk looks well.** At 20 operations a second a node was back after 8 s and out again 12 s later. The rest doubles at each relapse.
- **One failover for nothing**, in about 700 mixed faults. A machine was cut from all three nodes while the standby's clock was set back by 5 s. We infer that its last
  calls there seemed fresh. Calls that are dated ahead no longer count.
- **Every timed run showed a false breach**, since its tape archived in 0.3 s while the checker assumed 1 s. The tape now has the checker's delay.
- **Overload caused no failover in two runs.** But in the second, calls took 20 to 35 s for about 100 s after it had ended, with many 429s and abandoned tries, and
  the final `kestrel check` of 96,000 files got no answer within the client's tries of 4 s. Neither happened in the first. The cause is not known.
- **Dropping tasks left some held for good.** Seed 1603 with `--sick`, 300 s, at `22844fc`, ended with 36 copies undeleted, and with 37 in a repeat. Nothing was lost.
  In the repeat's catalogue one reaper had held tasks for over four minutes, with no attempt, from just after it had missed stores. A task that is cancelled before its first
  step runs no clean-up, which fits. A test forces that and it is mended, but the seed has not been run since. Seed 1602 had no breach in 238 faults.

## The calls that took over 10 s
Writes were back within 7 s, yet some calls took 17 s, and we had put that down to a backlog on four cores. Sorting the slow calls by kind showed that nearly all were
calls that are not merged. The test has one main account, which gets three connections in each API process. After a failover the new primary is short of CPU, each round trip
takes longer, and those three serve fewer calls than arrive. Once the queue is 4 s long, clients give up just as their turn comes, and it stays that long.

| Step | Where | Calls of over 10 s, sent in the 30 s of a hung disk |
|---|---|---|
| Before | Namespaces on 8 starved cores, K = 3 | 598, of which 467 made datasets or rules. Some were never answered |
| Numbered creations, attachments and rules are merged | The same, side by side | 57, all listings |
| The same code | Separate VMs, K = 5 | 393, all listings of a dataset's rules or files. Some were never answered. Under a crawling disk, 86 |
| Short listings of those share their reads | The same VMs | None, in two runs. Under a crawling disk, 31 and 7 |

The last runs had the change of `0371ac5` before it was rebased over a few others. Numbered calls had gone alone only because merged writes once [ignored the number](late-tries.md). Copies caught up within 8 s in all eight faults on the VMs. We did not
find which change brought that about, and the VMs were not those of the earlier runs.

What is left is a crawling disk. Its node stepped out after 3.6 and 3.8 s, and calls were answered again from about 7 s, after an election in etcd and the promotion. One try that then runs out at 4 s
makes 11. A shorter `catalogue.failover_after` would gain some of that, and take more busy disks for sick ones. It was not tried. Any other unmerged route can still fall into the same queue.

### The runs before that
The first figure of each cell is from a commit before `22844fc`, and the second from that one. The load kept the primary 70 to 80% busy.

| Fault | No write acknowledged | Slowest call | No copy finished | A tenth of copies late until |
|---|---|---|---|---|
| The primary's disk hangs | 5.8, 5.1 | 8.4, **10.2** | 5.8, 5.8 | **13.9**, 0 |
| It crawls | 4.4, 7.0 | 9.1, **13.1** | 4.0, 4.0 | **13.9**, **17.9** |
| It does 20 operations a second | 3.0, 3.6 | **10.5**, **12.3** | 2.5, 5.8 | 5.9, 9.5 |
| The synchronous standby's disk hangs | 6.0, 5.7 | 7.2, 7.4 | 5.7, 5.4 | 6.6, 0 |
| It crawls (first run only) | 1.6 | 5.5 | 1.5 | 2.6 |
| It does 20 operations a second | 4.8, 5.7 | 6.3, **30.7**\* | 3.5, 5.3 | **10.9**, 0 |
| The primary is cut from the API and daemon machines | 6.6, 5.4 | **12.5**, **11.9** | 5.0, 5.0 | 5.9, 6.5 |
| The primary's clock is 2 h ahead | 2.9, 2.9 | 5.8, 6.6 | 2.2, 1.7 | 0, 0 |
| One of two service machines is cut from the stores | 0.6, 0.3 | 5.3, **50.4**\* | 1.3, 0.4 | 6.9, **38.5**\* |
| Its clock is 2 h ahead | 0.1, 0.2 | 0.6, 0.9 | 0.3, 0.2 | 0, 0 |
| A migration is frozen | 0.3, 0.3 | 0.7, 1.1 | 0.4, 0.4 | 0, 0 |
| Overload: 32 spinning processes and 8 writers on the primary's machine | 0.4, 0.9 | 26.5, 63.7 | 0.7, 1.3 | 0, 21.9 |

\* These two faults came 43 and 83 s after the overload, while calls were still taking 20 to 35 s. So they do not show their own cost.

The goal is 10 s. Writes and copies were back within 9 s of every fault's start. The goal is missed by the slowest calls, and by the
copies that catch up afterwards: of the calls sent during a fault of the primary, up to 0.4% took over 10 s. Overload caused no failover,
and no store was called sick in either run.

A third run, at `c06ab7c`, had the faults that need nothing from outside. Writes stopped for 6.2 s at most, and the slowest call under a sick disk took 16.7 s.
During its overload 14 calls were never answered, and the median call was back at 0.2 s in the 20 s that followed.

## What would reopen it
- A failover under real overload, or a real sick disk that stays above the limits.
- A hung system disk that takes the watchdog with it. The standby would then need a verdict of its own, and a way to keep the old primary from its lease.
- A machine whose network to the stores is slow but not cut. It trips no breaker, but keeps its leases.
