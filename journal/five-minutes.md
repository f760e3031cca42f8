# Timing version 0.4 for five minutes

**Status:** K = 115 holds, and 75 for large files. The goals of 250 and 150 are missed. [The manual](figures/one-machine.md) has the method.

## The problem
No K of this version had been run for five minutes, and the latest short runs had all missed. That might have been a regression, or the VM's host.
They had `--quick --duration 15 --without check`, and numbers of processes that we set:

| One cell, with the big rule | Code | The VM's cores waited for its host | Result |
|---|---|---|---|
| `-k 80` | Before registrars | Busy host | Misses only the look-ups' limit: p99 52 ms |
| `-k 90 --large` | Before registrars | | Holds: 48 ms |
| `-k 100` | Before registrars | | Missed: 62 ms, and 0.35% of calls fail |
| `-k 100`, [twice](../journal/full-batches.md#what-each-part-gains) | With the first registrars | Quiet host | Look-ups' p99 26 ms |
| `-k 140` | `e93071af` | 12 s | Missed: 3.5% of calls are refused |
| `-k 80 --large` | `381e7d81` | 122 s | Missed: 3% of calls fail, and deletions fall behind |
| `-k 100` | `23af745e` | 587 s | Collapsed: 67% fail |
| `-k 120` | `381e7d81` | 311 s | Missed: 12% fail |

It was the host. "Waited" below is the seconds that the VM's cores waited for the host's, over a whole run: about 85 s for a short one, and 550 s for five minutes.
"CPU" is the milliseconds of Kestrel and its catalogue for K = 1.

## Beside 0.3
The versions took turns, with the same stores, load and daemons, by `benchmarks.mix.other`. Version 0.3 (`314d8600`) had 12 API processes, and 0.4 had 9 and 6 registrars.

| K = 100, 20 s, starved host | Waited | Failed calls | Look-ups: median, p99 |
|---|---|---|---|
| 0.3 | 463 | 67% | Never answered |
| `6b8f3056` | 357 | 6% | 97 ms, 3.5 s |
| 0.3 | 314 | 58% | Never answered |
| `6b8f3056` | 184 | None | 47 ms, 155 ms |
| 0.3 | 805 | 85% | Never answered |
| `6b8f3056` | 839 | 56% | Never answered |

All six missed, and the host differed too much between them for a ratio.

On a quiet host, `6ccf51f7` held K = 90 three times and 0.3 never. It took 77% of 0.3's CPU, by the medians. Its small rules take longer.

| K = 90, 15 s | 0.3, each run | 0.4, each run |
|---|---|---|
| Waited | 8, 5, 23 | 11, 24, 3 |
| CPU | 236, 243, 249 | 187, 187, 176 |
| Look-ups' p99, ms | 60, 65, 86 | 28, 29, 25 |
| Uploads' p99, s | 3.2, never, never | 1.3, 1.3, 1.3 |
| Small rules' median, s | 0.78, 0.85, 1.05 | 1.50, 1.50, 1.46 |
| Failed calls | 0, 259, 790 | 0, 0, 0 |

The goal of 45%, at K = 60 without the big rule, was [missed earlier](waves.md#beside-03) and not run again.

## The load could not recover
In the four collapsed runs the load itself was up to 10 s late, and the API processes were not full. The load's pool gave each free connection to its oldest waiting call.
That call had little time left, and a call that runs out of time closes its connection. The pool now serves the newest call once the oldest has waited a second.
Delays still count from the scheduled moment, so a call that is passed over had missed its limit on lag already. We found this by reading the code, and have not shown that it was the cause.
Only the table of K = 100 above, and the earlier runs, had the old pool.

## Every other run
Kestrel is that of `d123f184`, with `--cores 32`. K = 115 is of `6ccf51f7`, as are [the five runs of four cells against one](figures/one-machine.md#four-cells-against-one), which waited at most 2 s, but 31 at K = 90. The benchmark's new options landed in `72bf42b1`.

| Run | Seconds | Waited | Result | Look-ups: median, p99, ms | CPU |
|---|---|---|---|---|---|
| `-k 75` | 15 | 33 | Holds | 13, 27 | 198 |
| `-k 100` | 15 | 17 | Holds | 15, 33 | 180 |
| `-k 100` | 300 | 95 | Holds | 15, 44 | 184 |
| `-k 115` | 300 | 85 | Holds; 1,753 of 5.7 million calls fail | 15, 38 | 170 |
| `-k 125` | 15 | 3 | Uploads' p99 is 2.13 s | 18, 42 | 170 |
| `-k 80 --large` | 15 | 13 | Holds; the oldest deletion is 23 s old | 15, 32 | 227 |
| `-k 95 --large` | 15 | 18 | 80% of deletions, with five reapers on 3.4 cores | 16, 34 | 209 |
| `-k 75 --large` | 300 | 9 | Holds | 13, 25 | 209 |
| `-k 100 --large --fresh-sums` | 15 | 20 | Holds | 14, 29 | 181 |
| `-k 100 --cells 3` | 15 | 6 | Misses the look-ups' limit | 43, 105 | 205 |
| `-k 75 --cells 3` | 15 | 9 | Holds | 17, 44 | 217 |
| `-k 50 --settling` | 15 | 4 | Holds | 11, 23 | 236 |
| `-k 100 --ha --kill api --kill primary` | 60 | 8 | Misses every limit on delay | 21, 2,100 | |

- **Five minutes hide worse stretches.** At K = 100, look-ups' p99 was 51 to 65 ms in each ten seconds of the first measured minute, and 25 to 45 ms afterwards.
- **The warm-up is not judged, and was not clean.** From second 20 to 40 of that run, just after the store hung, over 1% of the uploads to healthy stores never became available, and from 20 to 30 over 1% of the small rules were never OK. We did not trace it.
- **The run with kills ended with an unfinished copy** that fell due in second 3 of the warm-up, long before either kill. We guess that its rule, which lived 12 s, expired during the cold start.
- **Version 0.2 held K = 110 on 122 ms,** with 20 million files and Python 3.14. It was [timed](timing-0.2.md) on another day, and not beside this one.
