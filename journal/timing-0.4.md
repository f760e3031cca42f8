# What the new uploads, the one clock and the cells' core cost

**Status:** measured once, at `93ce8568`, before any work on speed.

## Beside 0.3

Every stamp now calls `catalogue_now()`, every transaction may become a crossing, and uploads have a new record. The fear was that one cell had become slower.
Version 0.3 (`314d8600`) and `93ce8568` took turns, three times each, each with its own benchmark, on an idle 32-core AMD EPYC VM:

```sh
python -m benchmarks.mix -k 30 --quick --duration 15 --without check --stores-folder /dev/shm
```

| K = 30, each run | 0.3 | `93ce8568` |
|---|---|---|
| CPU for K = 1, ms | 150, 173, 171 | 155, 150, 148 |
| The big rule's copies a second | 506, 726, 749 | 743, 789, 360 |
| Look-ups, median, ms | 21, 34, 28 | 19, 17, 18 |
| Look-ups, p99, ms | 62, 91, 76 | 53, 51, 62 |
| Small rules OK, p99, s | 0.95, 1.04, 1.05 | 0.91, 0.88, 0.95 |
| Uploads available, median, s | 0.70, 0.93, 0.83 | 0.50, 0.50, 0.52 |
| Deletions done, % of those due | 89, 88, 88 | 88, 88, 89 |
| The reaper's cores | 0.63, 0.71, 0.75 | 0.45, 0.46, 0.43 |

It is no slower. The median CPU is 12% lower, but lies within 0.3's range, and the big rule's share varies twofold between runs. Uploads and the reaper gain clearly,
as a move replaces a copy and a deletion. The changes were not timed apart, so a cost of the clock may hide behind that gain.
Not timed: large files, guard copies under load (the stand-ins have no settling time), and what came later, among it parts and the look for a successor's notice.

## What the fixes of 0.3 had cost

**The mix takes 35 to 45% more CPU than in 0.2, and two to three times the calls at the stores. With the benchmark's numbers of processes, K = 30 is missed.**

```sh
options="-k 30 --quick --duration 15 --without check --stores-folder /dev/shm"
make bench ARGS="$options"
make bench ARGS="$options --large"
.venv/bin/python -m benchmarks.failover --rounds 1 --only "primary's machine"
```

Version 0.2 (`44018e1`) and `80c9abf` took turns, three times each, each in its own checkout, on an otherwise idle 32-core AMD EPYC VM with Python 3.11.7.
The runs are short, with 600,000 files and rules that live 12 s, so their K does not count.
**The stand-in stores have no settling time. At a real store, [settling](../docs/storage.md#uploads) adds 10 minutes to each upload by default.**

| K = 30, each run | Limit | Small files, 0.2 | Small files, `80c9abf` | Large files, 0.2 | Large files, `80c9abf` |
|---|---|---|---|---|---|
| CPU for K = 1, of Kestrel and its catalogue, ms | | 156, 127, 139 | 190, 182, 189 | 131, 137, 152 | 204, 200, 197 |
| Look-ups, median, ms | | 16, 13, 14 | 68, 39, 62 | 14, 14, 15 | 149, 209, 136 |
| Look-ups, p99, ms | 50 | 36, 31, 33 | **148, 118, 403** | 34, 33, 33 | **459, 1,020, 989** |
| Small rules OK, median, s | | 0.65, 0.54, 0.60 | 0.86, 0.73, 0.85 | 0.54, 0.58, 0.59 | 1.16, 1.24, 1.13 |
| Small rules OK, p99, s | 5 | 0.95, 0.80, 0.87 | 1.26, 1.12, 1.63 | 0.81, 0.85, 0.87 | 1.88, 3.19, 2.69 |
| Uploads available, median, s | | 0.41, 0.34, 0.38 | 1.69, 1.03, 1.40 | 0.36, 0.38, 0.31 | 2.75, 2.91, 2.48 |
| Uploads available, p99, s | 2 | 0.68, 0.59, 0.66 | **2.13**, 1.88, **3.29** | 0.63, 0.66, 0.56 | **3.71, 4.66, 4.12** |
| Deletions done, % of those due | 90 | **88**, 91, 91 | **87, 89, 86** | **89, 88, 89** | **56, 67, 63** |
| Sending of the load, p99 of its lag, ms | 50 | 4, 3, 4 | 5, 6, **283** | 4, 4, 4 | **331, 855, 869** |
| Calls at the stores, thousands a second | | 1.9, 1.9, 1.9 | 5.7, 5.9, 5.8 | 3.4, 3.4, 3.4 | 5.8, 6.4, 6.6 |
| Written there, MB a second | | 0, 0, 0 | 5.6, 5.7, 5.9 | 4.9, 4.8, 4.8 | 10.8, 11.6, 11.9 |
| Read there, MB a second | | 7.9, 7.9, 8.0 | 18.8, 19.6, 19.6 | 4.9, 4.8, 4.8 | 10.8, 11.6, 11.9 |

Misses are in bold. Every other condition was met: no call failed, and no promise was broken. `kestrel check` was not run.
Version 0.2 also misses the deletions' condition in four of these six short runs, narrowly.

The stores' rows are the totals behind a run's [cost of a deletion](../docs/performance/mix.md#large-files), which now includes Kestrel's copy of each upload.
They leave out bringing each file in, and one `HEAD` to check it. Files average 8.5 KiB, on either path.

At this K the benchmark starts two API processes and one reaper. At `80c9abf` the API used 2.0 cores, against 1.4 to 1.6, and for large files
the reaper used 1.0, against 0.6 to 0.7. So they were full, which probably explains much of the delay, and makes the CPU for large files too low, since deletions were left undone.
More processes were not tried.

The time until writes resume, measured in the same way at `4870e87`, shows no change. No acknowledged write was lost, and no read was stale.

| [Failover](figures/failover.md), each run, s | 0.2 | `4870e87` |
|---|---|---|
| The primary's machine dies | 1.7, 1.7, 1.7 | 1.6, 1.7, 1.5 |
| It freezes | 3.7, 3.7, 4.0 | 3.7, 3.6, 4.0 |
| It freezes for 2.5 to 6 s | 3.8, 3.9, 3.8 | 4.0, 3.4, 3.6 |
