# The command and the dashboard

**Status:** a record of version 0.1. [The manual](../../docs/performance.md) has the present figures.

## Uploading and downloading

```sh
TMPDIR=/dev/shm python -m benchmarks.cli_files --small 13000 --large 3 --large-size 700MB
```

One run of commit `15b0f1c` (version 0.1) on Python 3.14.8, on 6 cores of a shared 32-core AMD EPYC VM at a load of 52 to 62. One
stand-in store in one process on those cores, with TLS and tokens, and everything on a memory file system. Times include
the command's start-up, and every downloaded byte is compared.

| Command | Time | Rate | Client's CPU |
|---|---|---|---|
| `status`, median of 20 | 0.21 s | | 0.21 s |
| `upload`, 13,000 files of 1 to 16 KiB | 10.8 s | 1,200 files/s | 8.3 s |
| The same again, with nothing to send | 3.9 s | 3,330 files/s | 5.6 s |
| `download` of them | 8.0 s | 1,620 files/s | 11.2 s |
| `upload`, 3 files of 700 MB | 6.4 s | 329 MB/s | 6.8 s |
| The same again | 1.7 s | 1,250 MB/s | 4.4 s |
| `download` of them | 5.5 s | 379 MB/s | 9.1 s |

At a distant store each small file costs a round trip, so raise `--parallel`. An upload or download keeps its list of files
in memory.

## The dashboard's queries

Single timings of each route, with an earlier commit, on the same VM at a load of about 50.
`tests/dashboard/test_thousand_stores.py` makes the first catalogue, with made-up traffic, and `benchmarks.background` the second.

| Catalogue | Query | Time |
|---|---|---|
| 1,000 stores, 4,000 accounts, 10,000 active links | Status; quotas; audit totals | 0.03 s; 0.13 s; 0.06 s |
| | Traffic over 5 min; over 15 min | 0.6 s; 1.6 s |
| 100,000 datasets and rules, 499 of them stuck | Problems, or a page of rules | under 0.03 s |
| | Search in every scope, with many matches; with none | 0.01 s; 0.44 s |

The searches were timed without the index of datasets' names. [Small jobs](../../docs/performance/own-size.md) has their cost with it.
