# Timing version 0.2: K = 110 holds, on a quarter less CPU

**Status:** K = 110 held in its one five-minute run, with 20 million files. The goals of 300, and of 200 for large files, are missed.
"The second round" is current. The sections after it are the first round, in which no K held.

## The second round
"Short" is `--duration 20 --files 200000 --big 1000000 --without check`. Cores are API, catalogue, movers, reapers, evaluators, stores and load.
The rows are in order, on three VMs: four runs, one, and six. None reported a breach.

| Commit | Run | Result | Look-ups: median, p99, ms | Small rules' median, s | Cores | CPU for K = 1, ms | Wait for the host, s |
|---|---|---|---|---|---|---|---|
| `44fbfd6` | 145, short | Misses 9; 2,503 calls fail | 546, 1,390 | 3.89 | 7.6/6.2/4.0/3.3/0.8/4.7/2.3 | 152.0 | 109 |
| `44fbfd6` | 110, large, short | Holds | 15.1, 32.9 | 1.51 | 5.5/4.1/2.5/3.1/0.5/4.4/1.7 | 143.7 | 13 |
| `44fbfd6` | 10, short | Holds | 4.4, 10.3 | 0.16 | 0.7/0.9/0.4/0.1/0.1/0.4/0.2 | 229.9 | 0 |
| `44fbfd6` | 130, five minutes, 4 million files | Misses 1; 3,258 calls fail | 16.0, 42.4 | 1.74 | 6.5/4.9/3.0/1.8/0.7/3.9/2.1 | 129.6 | 27 |
| `45d5765` | 110, five minutes, 20 million files | Holds | 13.5, 28.5 | 0.62 | 5.1/4.1/2.3/1.2/0.5/3.3/1.7 | 121.5 | 16 |
| `0c053eb` | 110, short | Holds | 12.4, 29.7 | 0.32 | 6.5/5.6/2.9/2.1/0.6/3.5/1.7 | 161.5 | 4 |
| `45d5765` | 110, short | Holds | 13.5, 26.7 | 0.61 | 5.2/3.7/2.4/1.3/0.5/3.2/1.7 | 118.6 | 22 |
| `0c053eb` | 110, short | Holds | 12.5, 29.6 | 0.33 | 6.6/5.6/2.9/1.9/0.6/3.2/1.7 | 161.5 | 5 |
| `45d5765` | 110, short | Holds | 13.7, 26.1 | 0.63 | 5.3/3.8/2.4/1.3/0.5/3.3/1.7 | 121.0 | 10 |
| `0c053eb` | 110, short | Misses look-ups | 12.9, 63.7 | 0.33 | 6.6/5.6/2.9/2.0/0.6/3.2/1.7 | 162.3 | 7 |
| `45d5765` | 110, short | Holds | 14.1, 29.2 | 0.63 | 5.4/3.9/2.5/1.3/0.5/3.3/1.7 | 123.9 | 15 |

- **Part of the gain over the first round is the instrument's:** a cheaper trace trigger, and twice as many load processes. `0c053eb` gets the new load but
  keeps its own trigger. It now holds two short runs of three at K = 110, so these runs show less CPU, and do not show a higher K than 0.1's.
- **A later run at K = 130** (`ed18be9`, five minutes) had no failed call, so the evaluator's ceiling may have been the cause below. We cut it off too early for it to count.
- **K = 130 had held in short runs, and missed in five minutes.** Between seconds 60 and 90, some uploads and rules never finished. We did not keep the failed calls' reasons,
  and did not run it again on `45d5765`. We then chose 110 as likely to hold, so the highest K may lie above it.
- **Look-ups still stall briefly.** In the run that held, 99.59% were in time, but six of the 30 measured spans of ten seconds had a p99 of 55 to 191 ms. We do not know why.
- **The 20 million files had 31 GiB of catalogue memory.** `kestrel check` took 205 s on them, and found nothing.

## The first round
We needed the best numbers of processes and the highest K, and then a fair comparison with `0c053eb`. Every run was on an otherwise idle 32-core
AMD EPYC VM, with Python 3.14, the stores and load in Go, and the stores' files in memory. Each group of runs had a fresh VM.
"Processes" are API, movers, reapers and evaluators. "Wait" is how long the VM's cores waited for the host's, over the whole run.
No run reported a breach at the stores.

## The search
These had the standard warm-up and `--duration 20 --files 200000 --big 1000000 --without check`. Each was run once.

| Commit | K | Processes | CPU for K = 1, ms | Look-ups: median, p99, ms | Big rule, copies/s | Fullest mover | Wait, s | Result |
|---|---|---|---|---|---|---|---|---|
| `bbb770d` | 150 | 10/4/4/2 | 126 | 32, 166 | 1,356 | 92% | 21 | Collapses: 40,000 copies unfinished, 8,073 calls failed |
| `bbb770d` | 180 | 12/5/4/2 | 114 | 51, 652 | 144 | 87% | 18 | Collapses: 113,000 unfinished, with four movers under half busy |
| `bbb770d` | 100, large | 8/3/4/2 | 152 | 16, 48 | 2,187 | 97% | 18 | 35% of small rules late |
| `bbb770d` | 130 | 10/3/3/2 | 128 | 18, 63 | 1,158 | 90% | 22 | Misses look-ups, and deletions at 89% |
| `eadb80e` | 120 | 6/5/3/2 | 132 | 56, 1,060 | 2,956 | 85% | 52 | Misses 6; API processes 83% busy |
| `eadb80e` | 120 | 14/5/3/2 | 157 | 610, 1,440 | 2,071 | 77% | 138 | Misses 6; the load itself lagged |
| `eadb80e` | 140 | 12/8/4/2 | 146 | 30, 207 | 2,754 | 58% | 70 | Misses 7 |
| `eadb80e` | 100, large | 11/5/5/2 | 174 | 17, 82 | 2,814 | 67% | 14 | Misses look-ups |
| `eadb80e` | 100 | 10/4/3/2 | 160 | 14, 90 | 3,726 | 97% | 12 | Misses 5; 34% of small rules late |
| `3314ee6` | 100 | 9/5/3/2 | 163 | 23, 251 | 2,917 | 80% | 111 | Misses look-ups and the load's lag |
| `3314ee6`, `transfer.bulk_window=64` | 100 | 9/5/3/2 | 148 | 12, 36 | 2,240 | 61% | 15 | Holds |
| The same | 130 | 11/6/4/2 | 142 | 19, 64 | 1,474 | 60% | 24 | Misses look-ups |

- **The big rule did not give way.** Once its store could be shared, it took up to 3,700 copies a second and filled a mover, while small rules
  were late. `2bba16a` holds bulk copies to a rate on a busy mover, and the big rule then got about 800 a second, as in 0.1.
- **Helpers seemed not to join a store under a backlog** (K = 180). `d521b38` no longer waits for every copy to end. K = 180 was not run again.
- **Look-ups end K before the cores do.** Their p99 passes 50 ms with API processes about 60% busy and a quarter of the machine idle.
  We did not find why.
- **We had expected about 120 ms for K = 1,** from 15 s runs of `92c2d5d` with a short warm-up and fewer processes: 120 ms at K = 100 with 6/2/2/1, and 119 ms
  at 150 with 10/3/2/2. Their movers were full, and their look-ups' p99 was 55 and 62 ms. The figure rises with the numbers of processes and
  with the big rule's copies, and falls when work is refused, so those runs flattered the code.
- **The layout** gives an API process K = 12, a mover 20, a reaper 25 and an evaluator 65. It is a judgement from these runs, three of which had a busy
  host, and no optimum. The numbers of movers date from before `2bba16a`; fewer may now do, and cost less.

## Beside 0.1
The last section has the method and the delays of these six runs at K = 100, and three single runs. In cores:

| In order | API | Catalogue | Movers | Reapers | Evaluators | Stores | Load | CPU for K = 1, ms | Look-ups' p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| `0c053eb` | 5.80 | 5.27 | 2.66 | 1.88 | 0.53 | 4.24 | 1.51 | 162.7 | 150 |
| `f942ffa` | 5.49 | 5.80 | 2.11 | 1.41 | 0.83 | 3.77 | 1.50 | 157.0 | 95 |
| `0c053eb` | 6.00 | 5.39 | 2.59 | 1.76 | 0.55 | 3.91 | 1.50 | 164.2 | 76 |
| `f942ffa` | 5.52 | 5.89 | 2.08 | 1.38 | 0.87 | 3.79 | 1.50 | 158.1 | 90 |
| `0c053eb` | 5.86 | 5.27 | 2.55 | 1.76 | 0.53 | 3.86 | 1.48 | 161.0 | 70 |
| `f942ffa` | 5.13 | 5.68 | 1.97 | 1.25 | 0.84 | 3.62 | 1.42 | 149.3 | 62 |

We chose K = 100 as one that would hold, and were wrong. The median CPU is 3.5% lower, and the ranges do not overlap. Those of the look-ups' p99 do.
Small rules got slower: their median went from 0.33 s to 1.3 s.

The catalogue and the evaluators cost more here than in the search, where they took 4.8 to 5.4 cores and 0.5 to 0.6 at this K. The big rule has 3 million files here and
1 million there, so its locks may still have been in the making during the measured minute. That is a guess, and the first thing to check.

## Five minutes at K = 75
To have some K that counts, we ran `f942ffa` once with `-k 75 --timeline --stores-folder /dev/shm`: 4 million files, and 7/4/3/2 processes. It missed
too, with 98.78% of look-ups within 50 ms. None of 3.7 million calls failed, and `kestrel check` found nothing.

The look-ups' p99 was 23 to 46 ms in 21 of the 30 spans of ten seconds, and 69 to 411 ms in the other nine. So short stalls decide it, with half the
machine idle. The VM's cores waited 209 s for the host's, which may be the cause; checkpoints, vacuums and Python's collector were not ruled out.
The stores and the load took 3.1 and 1.2 cores, the catalogue and the API 4.1 each. We did not run it again.

## Not measured in the first round
There is no run with 20 million files, none above K = 100 on the final code, and none of `first-working`, of separate machines or beside Rucio.

## The first round's figures, as the manual gave them
**On one 32-core VM, K = 100 meets every condition but one: look-ups' p99 is 62 to 95 ms, and the limit is 50.** Version 0.1 misses the
same condition beside it. So does 0.2's only five-minute run, at K = 75, so no K is established for it.
The goals of K = 300, and of 200 for large files, are missed.

```sh
options="-k 100 --duration 60 --files 1000000 --without check --stores-folder /dev/shm"
make bench PYTHON=python3.14 ARGS="$options"
git worktree add ../old 0c053eb && .venv/bin/python -m benchmarks.mix.other ../old $options
```

The two versions run [the mix](../docs/performance/mix.md) in turn, three times each, with the same stores and load, on an otherwise idle AMD EPYC
VM with Python 3.14.8. The stores and the load share its cores, and the stores' files are in memory. The benchmark gives PostgreSQL
8 GB and lets a store have 1,000 copies in flight. Other settings are the defaults, but for the numbers of processes.

These runs are below the specification, since they measure 60 s and not 300. The catalogue has 4 million files, where the goals ask for
20 million. `kestrel check` ran only after the third run of 0.2, and found nothing.

| Each run | Limit | 0.2 (`f942ffa`) | 0.1 (`0c053eb`) |
|---|---|---|---|
| API processes, evaluators, movers, reapers | | 9, 2, 5, 4 | 8, 3, 5, 4 |
| Look-ups, p99, ms | 50 | **95, 90, 62** | **150, 76, 70** |
| Look-ups, median, ms | | 14, 12, 10 | 15, 13, 13 |
| Small rules OK, p99, s | 5 | 2.0, 2.0, 1.8 | 2.1, 0.62, 0.60 |
| Small rules OK, median, s | | 1.4, 1.3, 1.2 | 0.35, 0.33, 0.33 |
| Uploads available, p99, s | 2 | 0.55, 0.53, 0.50 | 1.7, 0.38, 0.38 |
| Uploads available, median, s | | 0.32, 0.31, 0.30 | 0.21, 0.19, 0.19 |
| Sending of the load, p99 of its lag, ms | 50 | 18, 11, 8 | 39, 10, 10 |
| Calls that failed, of 977,000 | 0.1% | 0, 0, 0 | 0, 0, 0 |
| Oldest unfinished copy or deletion, s | 30 | 2.8, 3.5, 2.8 | 1.0, 1.9, 0.6 |
| The big rule's copies a second, beside the mix's 2,920 | a tenth | 783, 795, 833 | 710, 797, 778 |
| Breaches at the stores | 0 | 0, 0, 0 | 0, 0, 0 |
| CPU for K = 1, of Kestrel and its catalogue, ms | | 157, 158, 149 | 163, 164, 161 |
| The VM's cores waited for its host's, in all, s | | 38, 8, 2 | 37, 7, 18 |

Version 0.2 takes about 4% less CPU. Its movers and reapers take a fifth less, and its catalogue and evaluators more. Its small rules take
nearly four times as long at this load, and its uploads 1.6 times. The API and the catalogue each use 5 to 6 cores, the movers and reapers
3.5, and the stores and the load 5.

These are single runs of 0.2 on such a VM, with the same settings. The first two use `--duration 20 --files 200000 --big 1000000
--without check`, so their K does not count.

| Run | Result | Look-ups: median, p99 | Small rules, p99 | Uploads, p99 | CPU for K = 1 |
|---|---|---|---|---|---|
| `-k 10` | Holds | 5.5, 23 ms | 0.40 s | 0.47 s | 177 ms |
| `-k 80 --large` | Holds | 9.6, 36 ms | 0.94 s | 0.64 s | 144 ms |
| `-k 75`: five minutes, 4 million files, with `kestrel check` | Misses look-ups only | 11, **70 ms** | 1.0 s | 0.65 s | 152 ms |

In the five-minute run, 98.8% of look-ups are in time, and the VM's cores waited 209 s for its host's.
The goal for a look-up's median at K = 10 is 3 ms, and is missed. On the path of large files, a deletion costs the stores 3.6 calls, and
0.6 of the file's size written and read again.

## The second round's figures, as the manual gave them

**On one 32-core VM, version 0.2 holds K = 110 with 20 million files.** A K counts if it meets every condition of [the mix](../docs/performance/mix.md) for five
minutes. This one was run once, and held. The goals of K = 300, and of 200 for large files, are missed.

```sh
make bench PYTHON=python3.14 ARGS="-k 110 --files 17000000 --stores-folder /dev/shm"
options="-k 110 --duration 20 --files 200000 --big 1000000 --without check --stores-folder /dev/shm"    # a short run
make bench PYTHON=python3.14 ARGS="$options"
git worktree add ../old 0c053eb && .venv/bin/python -m benchmarks.mix.other ../old $options
```

The VM is an otherwise idle AMD EPYC with Python 3.14.8. The stores and the load share its cores, and the stores' files are in memory.
The benchmark sets the numbers of processes, gives PostgreSQL 31 GiB for the 20 million files, and lets a store have 1,000 copies in flight.
In the short runs, whose K does not count, the two versions take turns with the same stores and load. Version 0.2 is `45d5765`.

| K = 110 | Limit | 0.2, five minutes | 0.2, three short runs | 0.1 (`0c053eb`), three short runs |
|---|---|---|---|---|
| Look-ups, p99, ms | 50 | 29 | 27, 26, 29 | 30, 30, **64** |
| Look-ups, median, ms | | 14 | 14, 14, 14 | 12, 13, 13 |
| Small rules OK, p99, s | 5 | 0.91 | 0.88, 0.89, 0.98 | 0.64, 0.61, 0.64 |
| Small rules OK, median, s | | 0.62 | 0.61, 0.63, 0.63 | 0.32, 0.33, 0.33 |
| Uploads available, p99, s | 2 | 0.66 | 0.64, 0.64, 0.65 | 0.35, 0.34, 0.41 |
| Uploads available, median, s | | 0.39 | 0.38, 0.38, 0.38 | 0.18, 0.18, 0.19 |
| Failed calls, and breaches | 0.1%, 0 | None | None | None |
| The big rule's copies a second | a tenth more | 1,261 | 1,399, 1,368, 1,335 | 769, 745, 711 |
| CPU for K = 1, of Kestrel and its catalogue, ms | | 122 | 119, 121, 124 | 162, 162, 162 |

Version 0.2 takes a quarter less CPU, and its small rules and uploads take twice as long. Part of the saving is the benchmark's:
each version brings its own tracing trigger, and that of 0.2 is cheaper.

At K = 130, one five-minute run of `ed18be9` with 4 million files met the twelve conditions that were recorded, with no failed call and a look-up p99 of 38 ms.
It does not count: a time limit cut `kestrel check` off, and the verdict on the load's own lag was not kept.

These are single runs of a slightly earlier commit, `44fbfd6`.

| Run | Result | Look-ups: median, p99 |
|---|---|---|
| `-k 130`, five minutes, 4 million files | Misses one condition: 98.99% of the small rules with the big rule's account and store are in time. 0.05% of calls fail | 16, 42 ms |
| `-k 145`, short, on a busy host | Out of CPU, and misses most conditions | 546, 1,390 ms |
| `-k 110 --large`, short | Holds | 15, 33 ms |
| `-k 10`, short | Holds, but misses the goal of 3 ms for the median | 4.4, 10 ms |

On the path of large files, a deletion costs the stores 3.7 calls, and 5.7 kB written and read again.

### Past the limit

```sh
make bench ARGS="-k 110 --catalogue-cores 3 --duration 45 --lifetime 20 --big 500000 --files 200000 \
    --set catalogue.memory=4GiB --without check --stores-folder /dev/shm"
```

With too few cores for its catalogue, the cluster [slows the busiest accounts](../docs/access.md#overload) and levels off. In three runs of
version 0.1 (`bb95b4f`), not repeated since, it completed 39 to 42% of the uploads in time, made 1,530 to 1,660 copies a second, and answered every look-up, with a median
of 44 to 48 ms. The small rules' median was 2.5 to 8.4 s, and no promise was broken.

### CPU for each operation

These are 15 measured seconds of one part of the mix, `-k 100 --quick` and `--without` the others. They count Kestrel and its
catalogue, on such a VM with a quiet host. They are of version 0.1, and have not been measured since.

| | CPU |
|---|---|
| A look-up | 0.22 ms |
| A verified copy for a large rule | 0.21 ms |
| A file of a small rule: its share of the rule, its copy, its expiry and its deletion | 2.0 ms |
| An upload, with the copy and the deletion that follow | 3.1 ms |
