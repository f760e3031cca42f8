# 9 billion files

**Status:** loaded and run on 131 VMs. K = 10 missed only on look-ups and in its warm-up. K = 100 missed widely.

## The question that one machine cannot answer
Do K = 10 and K = 100 hold with 9 billion files and 10 million rules? They take about 1.8 TB, and our machine has 70 GB free.

## The runs
They had `bf62e86c` on [131 VMs with 468 cores](../docs/performance/scale.md#9-billion-files), without `kestrel check`, and with `transfer.bulk_window=5`. [nine-billion/](nine-billion) has their output.

| Five minutes each | 1. K = 10 | 2. K = 100 | 3. K = 10 |
|---|---|---|---|
| Time lost to the hosts: cells; the load's machine | 10%; 22% | 11%; **46%** | 12%; 2% |
| Calls that failed; in the warm-up | 3.4%; 0.8% | 12.4%; 13% | None; 0.12% |
| Look-ups: median; within 50 ms | 34 ms; 66% | 443 ms; 8% | 29 ms; **79%** |
| Uploads: median; within 2 s | 0.5 s; 77% | 5.7 s; 20% | 0.4 s; 99.6% |
| Small rules: median; within 5 s | 2.3 s; 74% | 8.9 s; 23% | 2.0 s; 99.8% |
| Copies and deletions a second | 232; 243 | 1,839; 1,789 | 307; 313 |
| The big rule's copies a second | 688 | About 660, at its second try | 606 |
| Breaches | 0 | 0 | 0 |

**The first run was spoilt by the benchmark.** Its quotas of 10 TB had not grown with the archive, so the busiest account was over its limit, and all its uploads and rules were refused.
The second had that mended, but its load's machine was starved and sent only 70% of the calls in time. So neither says what Kestrel can do on sound machines.

The third followed a restart, with a new machine for the load, and with the judge's call for the status taken out. Its warm-up's failures were two rules that got no answer in 10 s, and 92 uploads that found no dataset.
Cell 1's primary was killed after the measured time. In the next minute 26 look-ups, 10 uploads and a rule failed. That cell's longest gap in look-ups was 1.2 s, and came 20 s after the kill.

**The sampled check showed nothing.** With all cells at it together, a directory cell stopped answering. Five machines failed, and the 11 cells that had reported had got through one or two ids each.

### Where the time went
| Share of all cores, in %, in the first two runs | Computing | Kernel | Sending | On disk | Waiting for the host | Idle |
|---|---|---|---|---|---|---|
| Founding, up to the 90%: cells | 17 | 12 | 1 | 0 | 6 | 64 |
| Loading, up to the 90%: cells | 52 | 15 | 1 | 1 | 5 | 27 |
| K = 10: cell 0 | 26 | 18 | 3 | 1 | 11 | 41 |
| K = 10: other cells | 8 | 11 | 2 | 1 | 10 | 69 |
| K = 10: API | 12 | 7 | 3 | 0 | 11 | 68 |
| K = 100: cell 0 | 36 | 26 | 3 | 1 | 6 | 28 |
| K = 100: other cells | 17 | 15 | 3 | 2 | 11 | 53 |
| K = 100: API | 33 | 12 | 3 | 0 | 10 | 42 |

- **At K = 10, Kestrel and its catalogue used 50 cores, where [the floor](where-the-time-goes.md#the-table) is 0.3.** Most of that is the cells' number and not the load: 28,700 transactions a second, and about 200 in a cell that had no births.
- **Cell 0 is the busiest machine,** with 1,600 connections. At K = 100 its sessions were mostly the movers' and reapers' `post` and `fetch` of their shares, which also wait for each other's rows.
- **Loading:** half of the machines had finished after 550 s, 90% after 764 s, and the last after 1,059 s. That one lost only 3% to its host. It had weighed slowest beforehand, and should have been replaced.
- During the slowest 1% of look-ups at K = 10, the API's and the cell's machines lost 18 and 17% to their hosts, against 3 and 5% during the quicker half.

### What they found
| | Outcome |
|---|---|
| An account over its quota had each refusal lock all cells, and queue for the right of way | Fixed |
| `kestrel status` failed after 65 s, reading every account's use at every store in every cell | Fixed |
| The primary was killed at K = 100, and [its successor acknowledged no write for 100 s](bugs/crowd-keeps-new-primary-from-naming.md) | Fixed |
| After a restart, [the directory took over four minutes to be vouched for](bugs/vouching-reads-whole-series.md) | Open |

None of the fixes has run at this size.

## The loader
The loose loader wrote 670 bytes a file, and each cell sent its claims to the directory, for which it waited half of its time.

| Option | CPU a file | Outcome |
|---|---|---|
| Load loose rows, and let the packer run | 38 + 70 µs | Ten times too slow, and a cell would need room for both forms |
| Make rows in SQL, and call `write_pack` | Not tried | It would follow any change of format, but does most of the packer's work |
| **Write the arrays in COPY's binary form** | 7 µs in Python, 14 in PostgreSQL | Chosen. A test compares it with a twin that the packer packed |

That is one load of 3 million files at a load average of 80, with all its start-up. It wrote 179 bytes of WAL a file.

- **No cell speaks to the directory.** A name follows from its dataset's number, so each directory cell hashes the names of its own families, and writes its runs in order. A claim takes 7 bytes.
- **A dataset's family decides its cell.** Among 10 million families some 11,000 pairs have the same upper half, and about two pairs of files then share a whole key. Dealing by number would have put those in different cells.
- **The GUIDs' index is built afterwards,** in 2.2 µs a file.
- **Wrong guess:** our first packs took 80 bytes a file, since all files of a dataset had the same times and no MD5. That would have flattered the run.
  With times drawn within an hour and true MD5s they take 187. Real ones take more, since an incarnation here has 12 random bits and not 64, and sizes are small.

## Founding
Two things grew with the square of the cells. Each machine asked every cell twice a second whether it had joined, over a new connection. And each cell that joined took the news to all others.
A machine that runs nothing of a new cell now asks cell 0 about all of them at once, and the stewards carry the news. Any wait for the catalogue also slows down when its tries do.
On 131 VMs, 115 cells were then founded in 127 s.

## `kestrel check` does not fit
| µs a packed file, on a busy machine | |
|---|---|
| The recount | 39 |
| The other invariants | 81, of which 38 find each file by each way |
| The comparison with the directory | Not timed |

So 9 billion files take over 300 core-hours, which is an hour on 400 cores. No one statement is most of it.
The fleet's `--sample` therefore runs the same statements on all files that the runs made or changed, and on random ranges of the rest, without the recount.
To be ten times as quick, the check would have to judge files that are alike together.

## K = 1,000
The busiest of 30 stores takes a quarter of all writes, and a stand-in cannot span machines. At K = 100 the stand-ins' machines used 11 cores, so one of 8 cores is full near K = 300.
`grids=10` gives each rank to ten stores. That is below the specification, and the report says so.

## A long run
`benchmarks.scale.soak` has run only for a few rounds of 15 to 30 s, at K = 2 and 4. Each round's uploads were erased within the next, with no broken promise.

**The reaper's memory rose, by [a leak that was found later](bugs/reaper-keeps-closed-connections.md).** Over four rounds it had 234, 284, 350 and 354 MB, while its Python blocks grew only from 490,000 to 610,000 and no container passed 3,000 items. A full collection gave nothing back.
Once it had 697 objects of TLS connections for 383 open files. An `Answer` keeps its `Reply`, and that its closed connection with the buffers. But another look found only 12 held so, with the memory rising as before.
We guessed wrongly that mimalloc's large pages only kept each peak.
