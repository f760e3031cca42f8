# Each feature through each interface

**Status:** a record of version 0.1. [The manual](../../docs/performance.md) has the present figures.

Everything here is of version 0.1, and ran on Python 3.14.8, on 6 cores of a shared 32-core AMD EPYC VM, with one process of each part. The
catalogue and the stand-ins were on a memory file system, so no disk is in these figures. **Other work kept the machine's
load between 20 and 65**, which can double even CPU times. Each figure is from one run, and answers are checked.

## Everyday features

```sh
TMPDIR=/dev/shm python -m benchmarks.breadth --files 2900000 --medium 53000 --small-files 130
```

Commit `f2ddf53`. Times include each program's start-up. Plain HTTP is `curl`.

| Seconds | Size | `kestrel` | Stock `rucio` | HTTP | CPU of API + catalogue, for `kestrel` |
|---|---|---|---|---|---|
| Status | | 0.31 | | 0.03 | |
| Show a dataset | 37 files | 0.26 | 0.50 | 0.02 | |
| | 2.9 million | 0.18 | 0.65 | 0.03 | |
| List files | 37 | 0.22 | 0.74 | 0.03 | |
| | 53,000 | 0.51 | 2.2 | 0.28 | 0.2 + 0.2 |
| | 2.9 million | 13 | | 13 | 8.9 + 9.2 |
| List replicas, two a file | 37 | 0.26 | 0.62 | 0.02 | |
| | 53,000 | 0.76 | 4.3 | 0.50 | 0.6 + 0.3 |
| | 2.9 million | 34 | | 40 | 32 + 14 |
| Search files by name | 37 matches | 0.15 | 0.64 | 0.03 | |
| | 53,000 | 0.51 | 1.1 | 0.13 | 0.1 + 0.1 |
| | 2.9 million | 11 | | 7.8 | 6.6 + 4.4 |
| Search datasets by name | 37 matches | 0.31 | 0.62 | 0.02 | |
| | 53,000 | 1.0 | 1.3 | 0.17 | 0.5 + 0.7 |
| Search datasets by length | 53,000 | 0.94 | | | 0.4 + 0.7 |
| List rules | 37 | 0.19 | 0.57 | 0.03 | |
| | 53,000 | 3.1 | 4.8 | 2.9 | 2.8 + 1.1 |
| Attach | 37 | 0.22 | 0.51 | 0.04 | |
| | 53,000 | 2.8 | 5.7 | 2.5 | 1.4 + 2.1 |
| Detach | 37 | 0.21 | 0.57 | 0.03 | |
| | 53,000 | 3.2 | | 3.4 | 1.5 + 2.3 |
| Upload | 130 of 1 to 16 KiB | 0.51 | 19 | | 0.1 + 0.1 |
| | 3 of 250 MB | 2.6 | 4.9 | | |
| Download | 130 of 1 to 16 KiB | 0.34 | 2.5 | | |
| | 3 of 250 MB | 2.8 | 6.9 | | |
| Erase, until the last copy has gone | 37 | 2.1 | | 1.8 | |
| | 53,000 | 18 | | | catalogue 8.7, reaper 11 |
| Drain last copies, among 6 million replicas | 53,000 | 55 | | | catalogue 68, mover 34 |

A search over HTTP asks for names only, and `kestrel search` also for sizes. The erasures have an undo window of 1 s. The
stock command only sets a later date for an erasure, which took 0.6 s. It keeps a whole listing in memory, so it was spared
the largest. It uploads small files one at a time, with 12 calls and 90 ms of its own CPU for each.

The slowest for its size is the drain, because each last copy gets a rule of its own. [cli.md](cli.md) has uploads of
13,000 files, and [operations.md](operations.md) the other tasks of operators.

## Jobs that outrun the daemons

```sh
TMPDIR=/dev/shm python -m benchmarks.big_jobs
```

Commit `15b0f1c`. Each job runs alone, under rules that want one more copy of every file. The import reads a made-up Rucio,
which answers at once.

| Job | Client | Until the client is done | Until all rules are OK | Copies a second |
|---|---|---|---|---|
| Upload 29,000 files | `kestrel` | 31 s | 33 s | 880 |
| Register 29,000 files | `kestrel` | 11 s | 19 s | 1,510 |
| Attach 130,000 files | `kestrel` | 5.1 s | 61 s | 2,120 |
| | Stock | 12 s | 81 s | 1,610 |
| State 3,100 rules on 23 files each, one a call | Kestrel's, in Python | 25 s | 46 s | 1,550 |
| | Stock, in Python | 40 s | 41 s | 1,740 |
| Import as many files and rules | `kestrel` | 26 s | 69 s | 1,030 |

The API [slowed](../../docs/access.md#overload) none of these calls. When other clusters shared the 6 cores, it slowed the two jobs
that state rules, always with over 4,500 of their copies waiting, and both finished.
