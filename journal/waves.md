# Files go through their stages in waves

**Status:** in use. The goals are missed: the mix takes about 85% of 0.3's CPU, not 45%, and K = 140 did not hold, nor 110 for large files. Uploads to stores that settle are saved in time.

## The problem
A file costs about two thirds of the mix's CPU, from its upload through its copy to its deletion, and [tuning](cheaper-mix.md) had given a tenth.
We meant to replace the task for each file by one coroutine for each batch. Counts of statements and calls showed larger gaps elsewhere.

| Found | How we knew |
|---|---|
| A batch fell apart at its first request. Its files came back over some tens of milliseconds, and the first few had a transaction to themselves | At K = 24 the one mover wrote about 14 transactions a second |
| Every burst opened eight connections to each store, in each process, and dozens if the process was busy for a quarter of a second | Handshakes were 3 to 33% of a daemon's samples, and more as the machine got busier. One takes up to 5 ms with this system's OpenSSL settings |
| For large files, each reaper borrowed and repaid slots at each store by itself, twice a second | At K = 42 a reaper did 32% of the deletions that fell due |
| Each vacuum makes every session plan its statements again | Planning was 9% of PostgreSQL's CPU at K = 12, and the vacuums 5% |
| asyncpg asks of each element of an array whether it is a sequence | About 230 Python calls for each file, and 2 to 5% of each process |
| The shortcut past `ssl.py` had never taken effect | Its wrappers were still in the profile. The loop keeps the methods from before the handshake |

## The floor
Estimated, in µs of a Kestrel process on full cores. A request costs at least 56, as measured below. We allow 15 for a change of a file's row, and 50 for a signature.

| Stage | Needs | Floor | Now |
|---|---|---|---|
| A copy | 2.2 requests, 2 changes, a third of a signature | 170 | about 600 |
| A small file's deletion | 2 requests, 2 changes and a reading | 160 | about 460 |
| A large file's | 4.1 requests, 3 changes and a reading | 300 | about 1,000 |

The last column is each daemon's cores in the quiet runs below, divided by its work.
What is left is CPython's: about 590 calls of Python functions for a copy and 960 for a large deletion, before the last trimming, at close to a microsecond each.
Allocation leads the profile after the interpreter's own loop, which we take for misses of the cache. The VM has no counters to show it.

## What each change gains
On a 32-core AMD EPYC VM with Python 3.11, two or three clusters ran side by side on cores of their own, and the versions took turns, three times each.
Changes that are in one row were timed together, and are told apart only by the process that they touch.

```sh
taskset -c 0-15 python -m benchmarks.mix -k 42 --quick --duration 16 --lifetime 8 --files 30000 --accounts 2000 \
    --without big --without check --stores-folder /dev/shm     # and with --large, or --settling
```

**First step,** K = 42. The VM's host starved the first three of the six runs, and slowed the one of the old code that is shown. The load's own CPU shows by how much: 0.76 cores against 0.66 and 0.69.

| Change | Cores of | Before | After |
|---|---|---|---|
| A stage waits for a lull of 60 ms; a mover takes new copies every 0.6 s, not 0.15; two connections at first, not eight; fewer layers in a request | Movers | 1.16 | 0.78, 0.84 |
| The first, third and fourth of those | API | 3.27 | 2.84, 3.00 |
| The same, and a reaper claims every 1.5 s | Reaper | 0.81, for 98% of what fell due | 0.74, 0.88, for 107% |
| And one transaction renews all slots | Reaper, large files | 0.83, for 32% | 0.97, 0.95, for 61% and 50% |
| Locks are made every 0.6 s, not 0.3, and up to 1,500 at once | Evaluator | 0.38 | 0.29, 0.30 |
| All | PostgreSQL | 1.63 | 1.30, 1.42 |

Only the gain for large files is clearly beyond the host's effect. We took the movers' to be so too, but beside 0.3 they save under a tenth. The limit of 1,500 was taken back: a newcomer's rule would wait behind a whole flood.

**Second step,** K = 26. The third run of each side had a busy host.

| Change | Cores of | Before | After |
|---|---|---|---|
| Vacuum every 15 s, not 5; uploads gather for 0.5 s, not 0.3 | PostgreSQL | 0.95, 0.89, 1.06 | 0.82, 0.79, 0.96 |
| | The same, large files | 1.03, 0.93, 1.17 | 0.84, 0.80, 1.02 |
| The second of those | API | 1.83, 1.79, 2.12 | 1.78, 1.73, 2.09 |
| A settling upload is left alone for 2 s if a rule's copy is about to save it | Verifier, with `--settling` | 0.12, 0.12, 0.17 | 0.07, 0.08, 0.11 |

The larger batches of uploads raised look-ups' p99 from 48 and 42 ms to 58 and 52, so only registrars have them.
Both sides of this step had three changes that were not timed: numbers travel as text, a witness's reading begins in the transaction that finds it needed, and a queue that waits only for our own CPU opens no connections.

## Beside 0.3
On all 32 cores, with `-k 60 --quick --duration 10 --lifetime 8 --files 30000 --without big --without check --stores-folder /dev/shm`. Today's code also has [registrars](full-batches.md).

| K = 60 | 0.3, each run | Today, each run |
|---|---|---|
| The VM's host | quiet, busy, quiet | busy, busy, fairly quiet |
| The load's own cores, as a yardstick | 0.96, 1.01, 0.85 | 1.05, 1.04, 0.91 |
| CPU for K = 1, ms | 196, 237, 187 | 194, 191, 158 |
| Cores of the API with its registrars | 5.20, 6.31, 5.16 | 5.92, 5.90, 5.06 |
| PostgreSQL | 3.02, 3.46, 2.80 | 2.31, 2.22, 1.83 |
| Movers | 1.29, 1.64, 1.23 | 1.45, 1.45, 1.16 |
| Reapers | 1.71, 2.19, 1.55 | 1.43, 1.37, 1.03 |
| Stand-ins | 2.60, 2.92, 2.32 | 2.20, 2.17, 1.78 |
| Small rules' p99, s | 1.05, 1.41, 0.98 | 3.20, 2.32, 1.99 |
| Uploads' p99, s | 0.92, 1.72, 0.91 | 1.67, 1.40, 1.27 |
| Look-ups' p99, ms | 46, 150, 44 | 91, 53, 26 |

| Single runs | Result |
|---|---|
| K = 50 with `--settling`, 10 s, no big rule | Holds. Uploads are saved in 1.9 s at the median, and 2.8 s at p99 |
| K = 140, 16 s | Missed on a starved host. Look-ups took seconds, and 9% of calls failed |
| K = 110 with `--large`, 16 s | Missed on a busy host. Five reapers did 45% of the deletions that fell due, on 3.2 cores |

In that last run, and in an earlier one at K = 140, daemons fell behind with CPU to spare. The cause is not known. One guess was that a copy waits in the pool before each request while it holds its slot,
so an origin now gets another connection for each 250 answers. No quiet run has tested that. For large files, a store's slots for copies within it, and the 400 files that a reaper may have in hand there, are the next suspects.
## Fault runs
Two runs of `--seed 35 --seconds 60`. The first ran at a lowered priority on a machine with a load near 200, and made only 67 uploads. It breached "Writes go on once a fault is over": none was taken for a minute,
while some reads were answered. [The test's own clients were starved](bugs/writes-stall-on-a-starved-machine.md). The second, of later code at the usual priority, made 3,523 uploads and breached nothing.

## What it costs
- Under pressure a small rule takes about half a second longer, an upload 0.2 s, and a spare copy stays a second longer.
- A process keeps its slots for copies within a store for 3 s after its last one. That made an old fault likely: shares were rounded up, so five holders of 20 slots left a sixth with none. They are now rounded down while any holder has none.
- Waves take longer from claim to record, and one claim of 1,000 a round capped a reaper near 1,500 deletions a second. A worker that is behind now has two waves under way.
- The queues' dead rows stay three times as long.

## Measured or weighed, and not built
| Option | Verdict |
|---|---|
| **One coroutine for a wave, with callbacks on the connections** ([the prototype](waves/one_coroutine.py)) | A check takes 56 µs against 96 with a task each, as medians of 30 waves in turn on a busy machine. For all 190 requests of K = 1 that is 8 ms, or 5%. It is the most to be had: the prototype follows no redirect and keeps no limit. Each check would need a second form for those, and a wave would wait for its slowest file |
| Pipelined requests | A store answers them one by one, and a real file's checksum or copy takes seconds. Only stand-ins would gain |
| A native client | An earlier prototype gained 3% |
| Resuming TLS sessions | The key exchange would stay, and it is the larger part |
| A store's own wide token for copies within it | It would save 4% of a reaper with large files. But the store passes that header on after a redirect, perhaps without TLS |
| Fewer writes of a file's row | An upload with its copy and that copy's deletion now has eight: start, locks, finish, the copy's path, its record, the locks' release, doom and record. Six must commit before or after a request. [Locks at the start](cheap-writes.md) gained nothing |
| Cheaper stand-ins | They spend 57% in the kernel and 9% on signatures. They take a quarter less than under 0.3, which asks more of them |
