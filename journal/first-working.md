# Beside the first working version

**Status:** a record of version 0.1, with the stores and load in Python. It has not been repeated for 0.2.

The first working version (`first-working`, commit `d6e0b96`) and commit `7e1c297` were run in turn, three times each, on an
otherwise idle 32-core AMD EPYC VM with Python 3.14.8. Every run is shown. Each commit ran its own copy of the benchmark.

## The daily mix

```sh
.venv/bin/python -m benchmarks.mix --quick --lifetime 16 --duration 30 -k 70 --without check --stores-folder /dev/shm
```

This is a short form of [the mix](../docs/performance/mix.md), with 600,000 files and 30 s that count, so its K is not a result. The later
benchmark lets a store have 1,000 copies in flight instead of 200, starts fewer processes, and ends its bulk load with a
checkpoint. Part of the gain comes from those settings.

| In order | Commit | Conditions missed, of 13 | Copies/s: mix + big rule | Cores used | CPU a copy | Look-up p99 | Small rule p99 | Wait for the host |
|---|---|---|---|---|---|---|---|---|
| 1 | `d6e0b96` | 2 | 2,221 + 348 | 19.5 | 7.6 ms | 208 ms | 2.8 s | 39 s |
| 2 | `7e1c297` | 0 | 2,146 + 857 | 11.8 | 3.9 ms | 31 ms | 0.61 s | 81 s |
| 3 | `d6e0b96` | 7 | 1,820 + 14 | 18.3 | 10.0 ms | 156 ms | never | 89 s |
| 4 | `7e1c297` | 0 | 2,151 + 858 | 12.0 | 4.0 ms | 33 ms | 0.60 s | 89 s |
| 5 | `d6e0b96` | 8 | 399 + 260 | 15.6 | 23.8 ms | 5.4 s | never | 602 s |
| 6 | `7e1c297` | 0 | 2,152 + 899 | 11.8 | 3.9 ms | 30 ms | 0.58 s | 12 s |

Cores and CPU are those of Kestrel and its catalogue. No run broke a promise at the stores. The last column is how long the
VM's cores together waited for its host, over this benchmark and the one below. Run 5 was starved, so it says little of the code.

Against `d6e0b96`'s best run, the later commit does the same mix, and 2.5 times as many of the big rule's copies, on 39% less CPU.
The CPU for a copy falls further than that, because it also counts the big rule's copies, which bring no uploads or look-ups.

## Single operations

```sh
taskset -c 24-31 .venv/bin/python -m benchmarks.peer --set scrub.every=never --set audit.every=never \
    many=10000 register=8000 list=10000 big=10000 rule=100 rule=10000 cli=5
```

[The comparison with Rucio](../docs/performance/rucio.md#method) describes these rows. A ratio is of the medians.

| Measurement | `d6e0b96` | `7e1c297` | Times better | |
|---|---|---|---|---|
| Register 8,000 files, 1 client, files/s | 2,097 / 2,653 / 2,280 | 2,513 / 2,265 / 2,544 | 1.10 | the ranges overlap |
| The same, 8 clients | 6,007 / 7,801 / 9,207 | 8,299 / 8,920 / 7,263 | 1.06 | the ranges overlap |
| 10,000 into one dataset, 8 clients | 9,655 / 8,602 / 6,163 | 8,880 / 7,293 / 8,107 | 0.94 | the ranges overlap |
| Make 100 locks, locks/s | 2,237 / 2,471 / 1,388 | 4,964 / 2,897 / 4,261 | 1.90 | better |
| Make 10,000 locks, locks/s | 49,324 / 46,991 / 41,422 | 78,626 / 61,182 / 77,322 | 1.65 | better |
| One rule on 10,000 files to OK, copies/s | 1,568 / 1,840 / 1,272 | 2,142 / 1,849 / 2,102 | 1.34 | better |
| 100 rules of 100 files to OK, copies/s | 2,664 / 2,792 / 2,200 | 2,679 / 3,021 / 3,649 | 1.13 | the ranges overlap |
| 10-file rule, idle, median s | 0.081 / 0.079 / 0.088 | 0.071 / 0.068 / 0.063 | 1.19 | better |
| Behind 10,000 files, same store | 0.27 / 0.17 / 0.27 | 0.13 / 0.22 / 0.11 | 2.02 | the ranges overlap |
| Behind 10,000 files, other store | 0.31 / 0.21 / 0.34 | 0.22 / 0.27 / 0.14 | 1.43 | the ranges overlap |
| The same, in its own activity | 0.30 / 0.24 / 0.34 | 0.21 / 0.27 / 0.14 | 1.41 | the ranges overlap |
| Expire one rule of 10,000, locks/s | 17,640 / 17,316 / 14,687 | 69,030 / 53,134 / 74,570 | 3.99 | better |
| Expire 100 rules of 100, locks/s | 12,691 / 19,036 / 12,499 | 55,462 / 57,834 / 60,848 | 4.56 | better |
| Reap 10,000 at one store, deletions/s | 4,142 / 4,350 / 3,128 | 6,153 / 5,114 / 5,973 | 1.44 | better |
| Reap 10,000 at ten stores, deletions/s | 1,363 / 1,889 / 1,528 | 5,138 / 5,107 / 6,030 | 3.36 | better |
| Look up one file, 32 at once, calls/s | 8,496 / 7,857 / 8,319 | 14,450 / 14,090 / 14,918 | 1.74 | better |
| Look up one file, one at a time, calls/s | 826 / 768 / 801 | 1,150 / 1,102 / 1,174 | 1.44 | better |
| List 10,000 files with replicas, median s | 0.22 / 0.19 / 0.19 | 0.14 / 0.12 / 0.13 | 1.50 | better |
| Bytes a file with two replicas and two locks | 1,262 / 1,261 / 1,259 | 1,334 / 1,327 / 1,332 | 0.95 | **worse** |
| The same, compacted | 858 / 858 / 858 | 858 / 858 / 858 | 1.00 | the same |
| The same, whole database | 1,857 / 1,872 / 1,892 | 1,934 / 1,929 / 1,907 | 0.97 | **worse** |
| `kestrel status`, median s | 0.11 / 0.15 / 0.17 | 0.13 / 0.16 / 0.12 | 1.21 | the ranges overlap |

Expiry and reaping gained most. Registering and `kestrel status` show no clear change. As used, a file takes 6% more room, although
its compacted size is the same; the cause has not been traced.

Commit `1d31bee` then changed how every call's token is checked. In three runs in turn, it made 13,452 to 15,006 look-ups a second
at 32 at once, against `7e1c297`'s 14,459 to 15,517. The ranges also overlap for single look-ups, listings, 100 locks and
`kestrel status`. The other rows were not run again.
