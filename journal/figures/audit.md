# Performance of the audit

**Status:** a record of version 0.1. [The manual](../../docs/performance.md) has the present figures.

Single runs of version 0.1, on a shared 32-core AMD EPYC VM with 125 GB of memory, while other work kept its load average between 49 and
82. The cluster was confined to 8 cores, which that work used too. Every run checks its verdicts against what was planted.

## A large dump

```
python -m benchmarks.audit dump --files 80000000 --scratch /dev/shm
```

The catalogue really holds that many replicas at the store, in no dataset and under no rule, and fits in the machine's
memory. The dump is unsorted and gzipped, with sizes and checksums, at about 95 bytes a line. One file in 10,000 is lost, as
many are dark, and one line in 1,000 is of a replica that has since been deleted. Meanwhile 50 files a second are uploaded
to that store, and 100 are looked up. The dump and the auditor's working files were on tmpfs; `catalogue.memory` was 2 GB.

| | 8 million | 80 million | Goal |
|---|---|---|---|
| From submission to the last verdict | 30 s | 201 s | 300 s |
| Of which sending, comparing, probing | 5, 20, 5 s | 34, 122, 45 s | |
| The auditor's peak memory | 1.3 GB | 2.4 GB | 4 GB |
| Its working files | 0.9 GB | 8.0 GB | |
| Catalogue, and packed dump | 2.9 and 0.2 GB | 30 and 2.3 GB | |
| Look-ups, 99th percentile: before, during, after | 92, 129, 102 ms | 35, **138**, 402 ms | at most doubled |

**The goal for look-ups was missed at 80 million.** They were slower still in the 30 s after the audit, so this machine's
other load, or the verifier's search for the 8,000 lost files, may be the cause. It needs a run on a quiet machine.
At 8 million the load shared the cluster's 8 cores.

## Repairing a large loss

```
taskset -c 8-15 python -m benchmarks.audit lost
```

One store has lost 100,000 of a million files of 1 to 16 KiB, and another has them. The stand-ins are unthrottled and do not
sync. The time runs from the first verdict until the last file is back, so it includes probing the rest.

| The store that lost them | All back after | Goal |
|---|---|---|
| Three stand-in processes | 82 s | 120 s |
| One process, the busiest of the cluster | 157 s and 174 s | |

## Registering

`kestrel register` took 0.5 s for a manifest of 10 files, and 4.3 s for one of 10,000 files of 100 bytes, on the default
grid. `kestrel import rucio` has not been timed.
