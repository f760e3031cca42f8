# Timing lists, waves and the interpreter together

**Status:** K = 100 takes 115 ms of CPU for K = 1, against 170 in 0.5. K = 160 missed a condition in each of three runs. K = 145 holds [for five minutes](#five-minutes).

`f1f6b50d` on Python 3.11.7 and `aabae21d` on 3.15 ran in turn, on an otherwise idle 32-core AMD EPYC VM, with `--cores 32 --quick --duration 30 --without check --stores-folder /dev/shm`.
The runs are too short for their K to count. \* marks those whose host was starved. What each change gains by itself is on its own page, as far as it was timed.

| | ms of CPU for K = 1 | Look-ups' p99, ms | Uploads' p99, s | Missed |
|---|---|---|---|---|
| 0.5, K = 100 | 199\*, 170, 168 | 420\*, 35, 24 | 4.4\*, 1.4, 1.3 | The starved run |
| New, K = 100 | 116\*, 115, 110 | 24\*, 28, 23 | 1.4\*, 1.4, 1.4 | None |
| New, K = 160 | 113\*, 118, 110 | 155\*, 51, 39 | Never\*, 2.0, 1.7 | See below |

| Cores at K = 100, in the third runs | API | Registrars | PostgreSQL | Movers | Reapers | Evaluators |
|---|---|---|---|---|---|---|
| 0.5 | 5.1 | 3.4 | 3.3 | 2.4 | 1.9 | 0.7 |
| New | 2.3 | 2.0 | 3.1 | 1.9 | 1.1 | 0.5 |

## What stands in the way
- The floor is about [30 ms](where-the-time-goes.md#the-table), without PostgreSQL's work for the daemons. PostgreSQL is now the largest part, and has gained nothing.
- At K = 160 the starved run failed 3.3% of its calls, and the second missed the look-ups' limit by 1 ms.
- **The first and third left copies unfinished for 50 s,** which is about the whole run. The third was not starved, and met every other condition. They were [slow, and their rules had expired](bugs/busy-links-fall-behind-at-the-start.md).

## With counted reads, packing and quicker links
`80ed08e3` and `b743e675` ran in turn in the same way, at K = 100, with 616,815 files. **No gain is shown.** The runs are in their order. One that waited over 60 s for its host is starved.

| | Old\* | New\* | Old\* | New | Old | New |
|---|---|---|---|---|---|---|
| Seconds that the cores waited for the host | 629 | 220 | 201 | 7 | 0.4 | 0.7 |
| Conditions missed | 8 | 1 | 0 | 0 | 0 | 0 |
| ms of CPU for K = 1 | 141 | 152 | 143 | 136 | 111 | 121 |
| ms of CPU a copy | 7.17 | 3.78 | 3.83 | 3.22 | 2.88 | 2.87 |
| Copies a second | 1,959 | 4,028 | 3,725 | 4,217 | 3,840 | 4,217 |
| Of those, the big rule's | 515 | 1,005 | 729 | 1,244 | 853 | 1,225 |
| Small rules: median, p99, s | 8.9, never | 1.6, 3.0 | 1.6, 2.7 | 1.5, 2.3 | 1.4, 2.2 | 1.5, 2.4 |
| Uploads: median, p99, s | Never | 1.1, 1.8 | 1.1, 1.6 | 0.92, 1.4 | 0.85, 1.3 | 0.92, 1.4 |
| Look-ups: median, p99, ms | 90, never | 24, 98 | 17, 43 | 17, 33 | 12, 24 | 16, 37 |
| Failed calls | 53,375 of 400,562 | 0 | 0 | 0 | 0 | 0 |
| The oldest copy, deletion, s | 50, 9.1 | 2.4, 3.5 | 2.1, 3.2 | 2.0, 3.4 | 1.7, 3.4 | 1.6, 4.1 |
| Breaches at the stores | 0 | 0 | 0 | 0 | 0 | 0 |
| Cores: PostgreSQL, API, registrars | 4.7, 3.1, 1.9 | 4.4, 3.1, 2.6 | 4.0, 3.0, 2.6 | 3.9, 2.8, 2.3 | 3.1, 2.4, 2.0 | 3.5, 2.6, 2.1 |
| Movers, reapers, evaluators | 1.8, 1.7, 0.7 | 2.6, 1.7, 0.8 | 2.3, 1.7, 0.7 | 2.4, 1.5, 0.6 | 1.8, 1.2, 0.5 | 2.1, 1.3, 0.6 |

In the one pair that was not starved, the newer code used 9% more CPU and made 10% more copies, for its big rule, at the same CPU a copy.

## Five minutes
`f1f6b50d` on Python 3.11.7 and `3e478603` on 3.15.1 ran in turn, in this order, with `-k K --cores 32 --stores-folder /dev/shm`, 4 million files and `kestrel check`. Two runs of 0.5 were cut to 120 s, for lack of time.
Each commit ran its own judge. Delays are the median and p99. The CPU for K = 1 is at different K, so it does not compare exactly.

| | 0.5 | 0.6 | 0.5 | 0.6 | 0.5 | 0.6 |
|---|---|---|---|---|---|---|
| K, seconds | 115, 120 | 150, 300 | 115, 120 | 135, 300 | 115, 300 | 145, 300 |
| seconds that the cores waited for the host | 37.86 | 273.53, starved | 91.23, starved | 54.57 | 104.29, starved | 7.26 |
| outcome | 6 misses | 11 misses | 2 misses | HOLDS | 1 miss | HOLDS |
| wall s / host CPU s | 344 / 5974 | 628 / 11461 | 334 / 5679 | 617 / 10195 | 550 / 10509 | 627 / 10538 |
| ms CPU for K = 1 | 193.6 | 139.0 | 182.6 | 130.1 | 177.7 | 125.0 |
| ms CPU/copy | 5.565 | 4.164 | 4.899 | 3.195 | 4.585 | 3.053 |
| load sent, ms | MISS 1.5 / 79.1 | MISS 1.5 / 646 | 1.0 / 13.3 | 0.8 / 5.6 | 0.9 / 12.1 | 0.8 / 5.7 |
| small rules, s | MISS 2.04 / 9.43 (96.50%) | MISS 2.51 / never (85.70%) | 1.80 / 3.45 | 1.65 / 2.62 | 1.71 / 3.39 | 1.67 / 2.59 |
| with the big rule's account and store | MISS 2.14 / 12.36 | MISS 2.61 / never | 1.86 / 2.85 | 1.71 / 2.48 | 1.78 / 3.30 | 1.73 / 2.52 |
| uploads, s | MISS 1.30 / 22.20 (79.86%) | MISS 1.71 / never (60.85%) | MISS 1.11 / 4.11 (97.04%) | 1.10 / 1.66 | 1.01 / 1.77 | 1.10 / 1.62 |
| look-ups, ms | MISS 25.5 / 142.8 (86.53%) | MISS 38.3 / never (64.78%) | MISS 19.0 / 58.7 (98.13%) | 19.8 / 42.8 | MISS 16.7 / 65.5 (97.31%) | 20.7 / 44.7 |
| calls failed | 0 of 2,310,783 | MISS 184,379 of 7,393,579 | 725 of 2,268,994 | 0 of 6,720,858 | 38 of 5,696,138 | 0 of 7,141,207 |
| in the warm-up | 0 | 1,141 of 1,167,209 | 0 | 0 | 0 | 0 |
| warm-up work never ended | 0 | MISS 1,126 of 153,454 | 0 | 0 | 0 | 0 |
| the mix's copies/s; deletions/s | 3,326; 3,417 | 3,999; 4,019 | 3,456; 3,456 | 4,125; 4,088 | 3,432; 3,462 | 4,394; 4,409 |
| big rule's copies/s (adds) | 674 (17%) | 1,007 (19%) | 829 (21%) | 1,372 (29%) | 1,027 (26%) | 1,543 (30%) |
| oldest copy, deletion, repair, s | MISS 79.0, 5.0, 0.7 | MISS all: 337.5, 101.2, 190.6 | 3.2, 4.0, 1.2 | 2.4, 3.2, 1.1 | 5.5, 3.6, 1.4 | 1.8, 3.2, 1.0 |
| breaches at the stores | 0 | MISS 58,743 | 0 | 0 | 0 | 0 |
| `kestrel check`: breaches, s | 0, 63 | 0, 56 | 0, 61 | 0, 61 | 0, 45 | 0, 55 |
| cores: PostgreSQL | 4.68 | 6.28 | 4.30 | 5.34 | 4.04 | 5.44 |
| cores: api, registrar | 5.99, 4.38 | 3.86, 3.70 | 5.86, 4.02 | 3.39, 2.88 | 5.81, 3.98 | 3.50, 2.96 |
| cores: mover, reaper | 3.35, 2.48 | 3.45, 2.25 | 3.20, 2.31 | 3.08, 1.86 | 3.31, 2.23 | 3.25, 1.93 |
| cores: evaluator, verifier, expirer | 1.23, .12, .03 | 1.07, .19, .03 | 1.21, .05, .03 | .94, .05, .03 | .98, .05, .03 | .97, .05, .03 |
| cores: stand-ins, load | 3.70, 2.04 | 4.29, 2.57 | 3.32, 1.71 | 3.94, 1.92 | 3.35, 1.71 | 4.11, 2.00 |
| a deletion's GET, MOVE, PROPFIND (and 1 DELETE) | 1.76, .76, .18 | 1.78, .76, .21 | 1.71, .70, .14 | 1.71, .71, .12 | 1.70, .70, .14 | 1.69, .68, .11 |

The starved run at K = 150 broke down. All its breaches say that a store which the load did not stop was taken for down, and 50,373 copies were overdue. Its logs were not kept, so that is untraced.
