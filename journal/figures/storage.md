# Storage driver and stand-ins

**Status:** a record of versions 0.1 to 0.4. [The manual](../../docs/performance.md) has the present figures.

```
python -m benchmarks.storage_copies [--sync --copies 4000]
```

One driver process and one stand-in process with 30 stores, drawn with Zipf exponent 1; files of 1 to 16 KiB; 64 at once;
TLS and tokens on. Figures are medians of three runs of version 0.1, on a shared 32-core AMD EPYC VM with Python 3.11 and ext4. Runs
differed by up to a third.

| CPU time | Requests | Driver | Stand-ins | Stand-ins with `--sync` |
|---|---|---|---|---|
| Verified copy | COPY, GET at the source, HEAD | 0.38 ms | 1.07 ms | 2.7 ms |
| Deletion | HEAD at the witness, DELETE | 0.29 ms | 0.40 ms | 1.7 ms |

Each includes one new token: about 50 µs to sign and 105 µs to check. By extrapolation, the 3,500 copies and 3,500
deletions a second of K = 100 need 2.3 cores in drivers and 5.1 in stand-ins that do not sync.

## What a deletion costs the stores

```
python -m benchmarks.deletions [--large] [--others 2]
```

| The copies that stay | Calls | Bytes |
|---|---|---|
| Any on disk, of a file up to `verify.read_directly` | GET, DELETE | The file is read |
| On a disk that sums afresh, of a larger file | GET, DELETE | The store reads the file |
| On another disk, of a larger file | COPY, HEAD, two DELETEs, and a share of a look at the marker | The file is read and written within that store |
| Only on tape | A recall, GET, DELETE | The file is read from tape, and sent to Kestrel |

A store makes at most a tenth of its `max_inbound` of such copies at once.

## An XRootD cluster

```
python -m benchmarks.xrootd_cluster
```

Real XRootD 5.9.2: a redirector with its default look-up delay of 5 s, three data servers, and two single servers. One mover and one reaper
handle 5,000 files of 4 KiB, with the default `max_inbound` of 200. One run, with everything on 16 cores of a shared AMD EPYC VM, Python 3.14 and files in memory.

| From the rule until it is done | Time | A second |
|---|---|---|
| Verified copies between two single servers | 4.3 s | 1,155 |
| Into the cluster, with one wait of 5 s for its first look-up | 9.7 s | 516 |
| Out of the cluster | 7.0 s | 711 |
| Deletions at the cluster | | 633 |
