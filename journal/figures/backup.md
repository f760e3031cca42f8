# Backup and restore

**Status:** a record of version 0.2. [The manual](../../docs/performance.md) has the present figures.

All figures are of version 0.2, from one 32-core AMD EPYC VM with PostgreSQL 18.6, which other work shared. The folder was on its local disk,
and every catalogue fitted in memory. Each run was made once.

## Loss and cost under the daily mix

```sh
python -m benchmarks.mix -k 50 --quick --lifetime 10 --duration 60 --big 300000 --without check \
    --stores-folder /dev/shm --folder run --set backup.to=$PWD/backup &
python -m benchmarks.backup watch --dir run/cluster --seconds 20     # four times
```

The mix had 16 cores, and met all its conditions with the backup on.

| At K = 50 | |
|---|---|
| Age of the last durable cut, which is what losing every machine would cost | Median 1.6 s, worst 2.8 s |
| WAL written | 9 to 11 MB/s, or about 36 GB an hour |
| WAL kept in the folder | 2.0 to 2.6 MB/s, or about 190 GB a day |
| CPU for one machine's backup, with its sender on the primary | 0.2 cores, beside 7.3 for Kestrel and its catalogue |

With three catalogue machines, each receives the whole WAL.

## Bases and restores

```sh
python -m benchmarks.backup restore --files 10000000     # or 3000000 --ha
```

It loads files with two replicas each, and takes a base. It loads 300,000 more, kills every process at once, and restores into a new cluster.

| | 3 million files, three nodes | 10 million files, one node |
|---|---|---|
| Catalogue | 1.7 GB | 5.8 GB |
| Base | 5.9 s, 150 MB | 11.5 s, 494 MB |
| Restore: unpacking and checking the base | 6.1 s | 10.6 s |
| Replaying 240 MB of WAL | 1.9 s | 2.3 s |
| Dumping | 5.2 s | 11.5 s |
| Loading and swapping | 12.4 s | 30.5 s |
| **The whole restore** | **27 s** | **56 s** |
| Acknowledged commits that were lost | The last 1.9 s | The last 0.6 s |

These catalogues have no history, and their regular names compress better than real ones. The times are of version 0.2, which did
not read a base back or scan the WAL before replaying it.

**Extrapolated, not run:** 900 million files would take at least 17 minutes for a base and 85 for a restore, and longer where indexes
do not fit in memory. Add the replay of the WAL since the last base. At the rate above, a day at K = 50 takes over two hours, which a
shorter `backup.every` cuts.

## Listing the losses

```sh
python -m benchmarks.backup replace --files 2000000
```

It restores a dump under its own cluster, in which 20 scattered datasets have since changed. The whole command took 63 s, of which 43 s were the list of losses.
That is one run, on 32 cores with a load average of about 90 from other work. The list costs one pass over both catalogues, and a comparison by name for each 4,096 ids that hold a change.
