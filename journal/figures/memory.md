# A catalogue larger than its memory

**Status:** a record of version 0.1. [The manual](../../docs/performance.md) has the present figures.

**K = 50 holds for 30 minutes with 46 million files and 1.26 million rules: a catalogue of 50 GB in 4 GB of memory.** A cgroup
holds PostgreSQL to that, page cache included. The disk had no room for 100 million files. All figures are of version 0.1, which kept
replicas and locks in tables of their own. Version 0.2 [packs them](../one-row.md), and has not been measured so.

```sh
run="python -m benchmarks.scale.memory --cgroup /sys/fs/cgroup/memory/kestrel --memory 4000MB --dataset-size 41"
short="--duration 30 --lifetime 20 --big 150000 --without check"
$run $short -k 100 --files 300000 --stay --folder DIR --stores-folder /dev/shm --set catalogue.memory=2400MiB \
    --set processes.api=6 --set processes.mover=4 --set processes.reaper=3 --set transfer.bulk_window=48
# While that cluster stays, in another shell. Each run adds to its catalogue.
$run $short -k 70 --files 3700000 --dir DIR/cluster
$run $short -k 50 --files 39000000 --dir DIR/cluster
KESTREL_DIR=DIR/cluster kestrel settings set transfer.bulk_window=20    # So that the big rule outlasts the soak.
$run -k 50 --files 39000000 --duration 1800 --dir DIR/cluster
```

Kestrel, the stand-ins and the load had 24 cores of a 32-core AMD EPYC VM, with Python 3.14, at commit `82d6174`. Other work took
3 to 9 cores, nearly all among the other eight, and used the same disk. **That disk is virtual, and its host may cache it**: a read
takes about 0.1 ms. A slower one would give a lower K.

## K by size

Each row is one run of [the mix](../../docs/performance/mix.md). Only the last meets its specification: the others have 30 measured seconds and a smaller big rule.

| Size | Files | Catalogue | K | Look-ups: median, p99 | For each look-up: buffer misses, read from disk | Result |
|---|---|---|---|---|---|---|
| A hundredth | 450,000 | 0.7 GB | **100** | 17, 42 ms | 0 | Holds. No higher K was tried |
| A tenth | 4.3 million | 4.9 GB | 100 | 40, 121 ms | 1.2, 20 KB | Look-ups miss |
| | 5.0 million | 5.8 GB | **70** | 16, 47 ms | 1.3, 26 KB | Holds |
| All | 41 million | 44 GB | **50** | 14, 30 ms | 2.3, 23 KB | Holds |
| | 42 million | 45 GB | 75 | 48, 125 ms | 2.4, 24 KB | Look-ups miss |
| All, for 30 minutes | 46 million | 50 GB | **50** | 15, 40 ms | 2.6, 40 KB | Holds |

The misses and reads are those of the whole catalogue, vacuum included, divided by the look-ups. No K between 50 and 75 was tried.
At 75, 22 of the 24 cores were busy, and a look-up waits for a core after each page that it reads.
[The journal](../larger-than-memory.md) has the evidence, and the ways of overlapping reads that did not pay.

Leave room beside `catalogue.memory` for connections. Here about 190 PostgreSQL processes took 1.7 GB with the kernel's page tables,
the buffers 1.3 GB, and the page cache the other 1 GB.

## The soak

| | |
|---|---|
| Calls that failed | 0 of 14.9 million |
| p99 of small rules, uploads | 0.43, 0.28 s |
| Spans of ten seconds in which the look-ups' p99 was over 50 ms | 13 of 180; 74 ms at worst |
| Copies a second: the mix's + the big rule's | 1,509 + 493 |
| The slowest copy, deletion | 1.8, 3.5 s |
| Breaches at the stores, and found by `kestrel check` | 0. The check took 269 s, in the same memory |
| Cores: Kestrel; its catalogue; stand-ins; load | 6.1; 4.3; 4.3; 1.5 |
| Reads from disk | About 13,000 a second |
| Growth | 3.8 GB, with 1.9 million new files. The queues grew steadily from 61 to 133 MB, probably with work for the hung store |

**Vacuum keeps up.** A large table is vacuumed after 250,000 dead rows at the latest, which reads only the pages that changed. A dead
row leaves a stub and its index entries until 2% of the table's pages have some. Only then are the indexes read, at a pace that leaves
the disk to look-ups.

| In the 30 minutes | Locks | Replicas | Names |
|---|---|---|---|
| Vacuums | 11 | 20 | 8 |
| Those that read the indexes | 5 | 5 | 5 |
| The time that each of those took | 32 to 57 s | 28 to 31 s | 58 to 87 s |
| Minutes between them | 8, falling to 3 | 5 to 6 | 5 to 6 |
| Most dead rows at a sample, taken each minute | 320,000 | 650,000 | 301,000 |

## Extrapolated, not measured

From 1,100 bytes a file, up to one more index page from disk for each tenfold growth, and passes that grow with the indexes:

| Files | Catalogue | Memory for a tenth | Reads a second for K = 1 | For K = 50 | A pass over the locks' index | Over the names' |
|---|---|---|---|---|---|---|
| 900 million | 1 TB | 100 GB | 260 to 390 | 13,000 to 20,000 | 10 to 20 minutes | 20 to 30 minutes |
| 9 billion | 10 TB | 1 TB | 260 to 490 | 13,000 to 25,000 | 2 to 3 hours | 3 to 5 hours |

Dead rows wait while a pass runs: at K = 50, 6 million locks for each hour of it. How often passes come depends on how widely those rows
are scattered, and at worst they follow one another. [The check](check.md) has its own estimate. The time for a backup is unknown.
