# Transfers

**Status:** a record of versions 0.1 to 0.4. [The manual](../../docs/performance.md) has the present figures.

All figures are from a shared 32-core AMD EPYC VM with Python 3.14, the stores' files in `/dev/shm`, stand-ins that do not
sync, and TLS and tokens on. Each is one run unless a range is given. Every copy is read back and compared. Each command
is `python -m benchmarks.transfers NAME --folder /dev/shm`. Only `busiest` and the flood on one dataset are of version 0.2. The rest are of 0.1,
and [the journal](../mover-cost.md) compares the two versions on a busy machine, where some of them got worse.

## The storm: `storm`

One rule on 3 million files of 1 to 16 KiB goes from 5 stores to 25, with 6 movers, on 16 cores. Five small rules arrive
each second. One store is out for 20 s twice in the same run: first it refuses, then it hangs. The commit was `52d693f`.

| | Goal | Refusing | Hanging |
|---|---|---|---|
| Copies queued for the store | 400,000 | 614,600 | 613,200 |
| Its breaker trips after | | 0.1 s | 4.7 s |
| Requests that it then gets, a second | a few | 2.3 | 0.1 |
| Other stores' throughput, of 5,600 and 6,000 copies a second | 95% | 101% | 104% |
| Small rules OK, p99 of 100 | 2 s | 0.63 s | 0.54 s |
| Its copies a second before | | 132 | 78 |
| Back at 90% of that after | 30 s | **67 s** | 5 s |

The 67 s is a miss. The store made 56 to 97 copies a second from 5 s after its return, and its second outage began 20 s after that.
A store's rate depends on how many busy stores share its mover, which rose from five to seven.

Every rule was OK after 620 s, which is 4,842 copies a second. The other stores can gain when one stops, as they get its share of
the CPU and of the sources' slots. A copy cost 0.66 ms in the movers, 0.47 ms in the catalogue and 1.1 ms in the stand-ins.
This type of VM varies twofold in speed, and this run had it slow. [The journal](../scheduling.md#the-storm-on-a-quick-vm) has runs on a quick one.

## One busy store: `busiest`

One rule goes from three stores to one, with the stand-ins in Go. Other work kept the machine at a load of 50 to 80.

| Options | Copies a second | CPU for each: movers | Catalogue |
|---|---|---|---|
| `--files 30000`, three runs | 1,080 to 2,080 | 380 to 580 µs | 82 to 171 µs |
| `--files 150000 --movers 3 --slots 1000` | 6,330 | 379 µs | 79 µs |

## A flood of small rules: `flood`

One account states 999 rules of 100 files from one store, each for another store. Other accounts state five small rules
a second among ten of those stores. There are two movers, on 5 cores.

| Until OK | Median | p99 |
|---|---|---|
| Other accounts' rules, before | 0.13 s | 0.15 s |
| Other accounts' rules, in the 30 s from the flood's start | 0.44 s | 0.68 s |
| The flood's rules | 27 s | 32 s |

On cores that other work shares it is slower, and [can miss the goal of 2 s](../scheduling.md#the-flood-and-the-links-on-a-busy-machine).

With `--datasets 1` all the rules name the same 100 files. These are single runs of commit `db6e920`, on 8 cores of their own.

| `--stores` | Until all are OK | Movers' CPU a copy | Other accounts' rules: median, p99 |
|---|---|---|---|
| 31 | 1.8 s | 1.5 ms | 0.06 s, 0.39 s |
| 300 | 33.7 s | 1.5 ms | 0.13 s, 0.69 s |

The CPU is all that the movers used, so it flatters the larger size. **Ten times the stores take 19 times as long, which misses the goal of 15,** since each change to a file still reads and
writes all its replicas. On cores that other work shared, others' p99 was 2.3 to 26 s, which misses the goal of 2 s. [The journal](../crowds.md#6-a-file-at-hundreds-of-stores) has what was tried.

## Throttled links: `bandwidth`

Seven backlogs of 20 s each run side by side, with log-normal file sizes from 1 kB to one second of the link. The goal is
90% of the throttle, from stating the rule until it is OK.

| Link | Used in each of six runs, on 5 cores |
|---|---|
| 2 MB/s, out of and into a store | 99 to 100% |
| 10 MB/s | 95 to 99% |
| 40 MB/s | 96 to 99% |
| Two sources of 3 and 12 MB/s for the same files | 94, 96, 96, 96, 97 and 98% |

On an overloaded machine the fastest links [can miss the goal](../scheduling.md#the-flood-and-the-links-on-a-busy-machine).

## Four continents: `continents`

Twelve disks and two tape stores, with 1 MB/s from each continent to each other. Four accounts state 120 rules in 10 s on 30 datasets, a few of which are wanted
nearly everywhere. A third are on tape alone. Counts are multiples of the least possible. Ranges are over `--seed` 1 to 3, on a busy 32-core machine, so the times are rough.

| | Bytes on thin links | Recalls | Mounts | Median rule | Slowest rule |
|---|---|---|---|---|---|
| Kestrel | 1.05 to 1.07 | 1.00 | 1.00 | 3 to 8 s | 22 to 32 s |
| Release 0.3 | 1.56 to 1.96 | 1.45 to 2.35 | 1.00 | 6 to 10 s | 26 to 68 s |
| `--unnamed`: no continents are stated, so speeds must be learnt. Two runs | 1.26 to 1.27 | 1.00 | 1.00 | 6 s | 21 to 28 s |
| The same with `--datasets 150 --rules 600 --seconds 60`. One run | 1.09 | 1.05 | 1.24 | 8 s | 112 s |
| `--lopsided`, seed 3 with `--cells 3` | 1.01 to 1.10 | 1.00 | 1.00 to 1.10 | 12 to 17 s | 28 to 47 s |

`--lopsided` has continents of one to seven disks, and five tape stores that are destinations too. Each dataset's rules come in a burst.
The short `--unnamed` run misses the goal of 1.15 for bytes: see [the limits](../../docs/links.md#limits).

## Long copies: `long-copies`

Twenty destinations are throttled so that a copy takes about a minute when 20,480 are in flight. One of four movers is
killed. The cluster shared 16 cores with other work.

| | |
|---|---|
| In flight | 20,228 |
| Of those, the killed mover's | 4,097 |
| Its stores were taken over after | 3.0 s |
| Copies made again | 2,582 |
| Bytes sent again | 30.7 MB, or 9.0% of the 342 MB |

The successor keeps the copies that are complete when it checks them, and makes the rest again.

## An idle cluster: `idle`

| On 4 cores | 30 stores, 1 mover | 1,000 stores, 2 movers |
|---|---|---|
| A 10-file rule is OK in (goal 0.5 s): median, worst of 50 | 0.05 s, 0.19 s | 0.04 s, 0.11 s |
| Share of one core: movers | 0.4% | 1.0% |
| Share of one core: catalogue, for all daemons | 3.1% | 3.2% |

These stand-ins sync. `contention` compares scheduling policies; see [the journal](../scheduling.md).
