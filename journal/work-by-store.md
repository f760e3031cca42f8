# Work costs what it touches

**Status:** in use since migrations 0062 to 0064.

## The problem
Auditing or draining a store with 120 replicas read every file, and other small jobs read all rules or names.
Buffers before the change, by `benchmarks/own_size.py`. [Today's](../docs/performance/own-size.md) hardly grow.

| Job | 240,000 files | 2,400,000 files |
|---|---|---|
| Read a store's replicas for an audit | 40,315 | 98,910 |
| One pass of a drain | 7,207 | 65,356 |
| Find a store's files to declare them lost | 6,958 | 64,961 |
| List the datasets at a store | 448 | 3,652 |
| Find the rules that a store has left | 1,336 | 10,544 |
| Remove an empty store | 2,055 | 19,823 |
| Find and hand over an account's collections | 14,516 | 146,313 |
| Dashboard: a rare name | 80,142 | 800,792 |
| Dashboard: a rare name in a scope | 7,299 | 73,197 |
| Dashboard: a common name | 1,004 | 1,006 |
| Search for a GUID | 8,079 | 77,038 |
| Search for datasets by `*text*` | 7,239 | 73,471 |

## From a store to its files
[writes.py](work-by-store/writes.py) gives the replayed mix's changes to all rivals in the same transactions. One run on a
busy VM, for one second of K = 1, of which the catalogue's whole side takes about 25 ms.

| Option | PostgreSQL, ms | WAL, bytes | Bytes a replica |
|---|---|---|---|
| A row for each store and file | 0.257 | 9057 | 81 |
| Bitmaps of 512 ids, changed in place | 0.127 | 1560 | as below |
| **One log row a transaction** (kept) | 0.021 | 945 | |
| **and its folding into bitmaps, by the expirer** | 0.080 | 659 | 1.1 |

Finding the changes costs each of them 0.088 ms of Python. Bitmaps in place cost about the same, but new files share a block,
so writers would wait for each other's commits. The replay has one writer and cannot show that: it is reasoning.
The bitmaps are dense here, and will take more room a replica with 1,000 stores.

**What got worse:** reading a store that has all 2.4 million files took 15.7 s, against 8.2 s for the scan
([large.py](work-by-store/large.py), one run each, on an overloaded VM). Each file is now looked up. Scanning dense ranges is untried.

## The other indexes
Inserting a file's name took 10.1 µs before, 10.6 with the new indexes, and 15.8 if it has a GUID. Trigrams on files' names
made that 26.3, so only collections have them. `store_rules` adds 20 to 30 µs to a rule's life.

## A check that lets vacuum run
Counters span the catalogue, so ranges read at different times do not add up. Reporting only quiet counters would have left
the busiest unchecked. Instead, while a long check runs, writers note the ids that they change. After 16 ranges the check opens
a new snapshot and recounts those files in both. With 2.4 million files and a writer beside it, the oldest snapshot was 13.8 s
of a 36.8 s check, against 39.3 s of 41.0. No counter was wrongly reported. If an older transaction, such as a dump, lasts
50 s, the check keeps to one snapshot.
