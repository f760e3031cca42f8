# Failover of the catalogue

**Status:** a record of versions 0.1 to 0.6. [The manual](../../docs/performance.md) has the present figures.

```
python -m benchmarks.failover --rounds 4 --seed 11
```

Three catalogue nodes on a shared 32-core AMD EPYC VM whose load average was about 40. Four writers commit rows,
10 ms apart, into a small catalogue, through the same code as the API, and a reader checks every answer. The figure is the
longest time in which no write was acknowledged, in seconds. A "machine" is all the processes of one node.

| Fault, four times each | Median | Worst |
|---|---|---|
| The primary's PostgreSQL is killed | 2.1 | 2.6 |
| The primary's machine dies | 2.9 | 3.1 |
| The primary's machine freezes | 3.9 | 4.2 |
| The same for 2.5 to 6 s, so that it wakes while being replaced | 3.9 | 4.0 |
| The primary restarts with an empty disk | 2.8 | 3.4 |
| All three are killed and restarted | 6.0 | 7.3 |

Of 69,833 acknowledged writes none was lost, and no read was stale. Those figures leave out the 0.2 s in which a new primary names its standby.
These have it, with `--rounds 6` at a load average of about 100:

| Fault, six times each | Median | Worst |
|---|---|---|
| The primary's machine freezes | 4.4 | 5.4 |
| The synchronous standby's machine dies | 0.3 | 0.4 |
| The synchronous standby's machine freezes | 0.5 | 0.9 |

The frozen primary's figure is higher here because of the load: [run side by side](../replacing-a-standby.md#the-options), the code with and without that step did not differ.

With both standbys 100 ms away, three cuts of the synchronous one cost 0.6, 0.9 and 1.5 s.

## What callers see

```
make bench ARGS="-k 100 --ha --kill primary --cores 32 --quick --duration 24 --without check --stores-folder /dev/shm"
python -m benchmarks.failover --rounds 2 --only switch-over
python -m benchmarks.upgrade
```

The mix ran once in each form, on an idle 32-core AMD EPYC VM. Its load repeats no call. With `--kill api` it goes through [HAProxy](../../docs/deployment.md#a-proxy-before-the-api).

| K | Killed | Failed calls | Slowest look-up |
|---|---|---|---|
| 100 | The primary | 0 of 380,780 | 0.61 s |
| 20 | An API process, and the primary | 0 of 80,736 | 0.46 s |
| 2 | The same two, with one API process, on a busy machine | **6 of 8,305** | Three failed |
| 100 | The same two | **11,761 of 375,913** | Over 10 s |

**The proxy does not carry K = 100 on the cluster's own machine.** As many calls failed before anything was killed.

Six switch-overs on that VM paused light writes for 0.60 to 0.65 s. Two runs of the last command, at load averages of 100 and 60, gave pauses of 2.7 and 0.5 s for the upgrade of an empty catalogue from 0.5.
In them a lone server took writes again 2.3 and 1.5 s after it was killed, 10 s and at once after 5 million rows were written. It writes a checkpoint when a burst has ended, whose gain these runs do not show. A crash amid a longer burst takes longer.

## Partitions

```
unshare --net --mount python -m journal.failover.partitions      # as root
```

The same load, with each node in a network namespace of its own. Packets are dropped silently for 25 s. These figures
include 2 s of waiting for the old primary, which a failover is now spared.

| Cut, three times each | Median | Worst |
|---|---|---|
| The primary from all | 6.5 | 7.2 |
| The primary from the standbys, but not from clients | 5.9 | 6.2 |
| The primary hears all, and is not heard | 6.1 | 6.4 |
| The other standby from all | 0.1 | 0.2 |

Of 113,524 acknowledged writes none was lost, and no read was stale.

[faults.md](faults.md) has power loss and heavy load, and [scale.md](scale.md#900-million-files) a large catalogue.
With more WAL to replay, a promotion takes longer.

## On separate machines

Eight VMs of 2 or 4 cores ran [the fault test's steps](../../docs/testing.md#on-separate-machines) at `6b8f3056`, with `--timed -k 5`: 122 uploads a second. One machine at a time was cut from all others, for 8 to 10 s.
The client gives up a try after 4 s. Each figure is one cut, in seconds.

| Cut off | No write acknowledged | Slowest write |
|---|---|---|
| The synchronous standby | 0.6 | 1.0 |
| The primary | 4.5, 4.7, 5.0, 6.7 | 6.4 to 9.7 |
| The primary, while the one before it is still rejoining | **22.6** | 24.3 |

## Machines that are sick but alive

These are [the fault test's steps](../../docs/testing.md#on-separate-machines), with `describe --timed` and this on every machine.
More `--without` options chose the faults of each run.

```
python -m tests.faults play $ARGS --start UNIX_TIME --seed 1 --seconds 700 -k 5 --sick --timed --system-clock --without outside
```

Eight VMs had 4 cores each, or 2 for the look-up API, and 2 to 3 ms between them. Their traffic took some of those cores, and their speeds can differ twofold.
The users made 130 uploads and 220 copies a second. The cuts and the limit of 20 operations a second came from outside the VMs. A hung disk is a
frozen file system, and a crawling one takes writes once in 0.75 s. Each fault lasted 30 s, and the client gives up a try after 4 s.
Each figure is one fault, in seconds.

| Fault | Commit | No write acknowledged | Slowest call | No copy finished | A tenth of copies late until |
|---|---|---|---|---|---|
| The primary's disk hangs | `0371ac5` | 5.2, 6.0 | 6.1, 8.3 | 5.1, 5.3 | 6.0, 6.9 |
| It crawls | `0371ac5` | 6.7, 4.9 | **14.4, 12.7** | 2.8, 3.4 | 3.9, 6.9 |
| It does 20 operations a second | `0371ac5` | 5.3 | 8.8 | 4.4 | 6.9 |
| The synchronous standby's disk hangs | `db6e920` | 6.0 | 6.8 | 5.7 | 6.7 |
| It crawls | `db6e920` | 6.0 | 7.6 | 2.5 | 3.7 |
| It does 20 operations a second | Before `22844fc` | 4.8 | 6.3 | 3.5 | **10.9** |
| The primary is cut from the API and daemon machines | `db6e920` | 5.8 | 8.7 | 5.4 | 7.1 |
| The primary's clock is 2 h ahead | `22844fc` | 2.9 | 6.6 | 1.7 | 0 |
| One of two service machines is cut from the stores | Before `22844fc` | 0.6 | 5.3 | 1.3 | 6.9 |
| Its clock is 2 h ahead | `22844fc` | 0.2 | 0.9 | 0.2 | 0 |
| A migration is frozen | `22844fc` | 0.3 | 1.1 | 0.4 | 0 |
| Overload: 32 spinning processes and 8 writers on the primary's machine | `0371ac5` | 2.8 | 32.8 | 0.9 | 5.9 |

The goal is 10 s for a sick machine. **A primary whose disk crawls misses it:** 31 and 7 calls took longer, of about 30,000 sent during the fault.
Overload caused no failover, but about 1,000 calls took over 10 s while it lasted. The runs at `0371ac5` and `db6e920` had 1.2 million calls and no breach.
[The journal](../sick-machines.md#the-calls-that-took-over-10-s) has the earlier runs.
