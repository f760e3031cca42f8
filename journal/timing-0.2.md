# Timing version 0.2: the daemons got cheaper, and K did not rise

**Status:** K = 100 is missed by look-ups' p99 alone, in 0.1 and 0.2 alike, and so was one five-minute run at K = 75.
The goals of 300, and of 200 for large files, are far off.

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
[performance.md](../docs/performance.md#k-on-one-machine) has the method and the delays of these six runs at K = 100, and three single runs. In cores:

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

## Not measured
There is no run with 20 million files, none above K = 100 on the final code, and none of `first-working`, of separate machines or beside Rucio.
