# A catalogue larger than its memory

**Status:** measured on version 0.1, and not since replicas and locks were [packed in one row](one-row.md). Shards are not built.

**Question.** Does one primary still serve the mix when it can cache under a tenth of the catalogue, or are packed rows
or shards needed? The figures are in [docs/performance/memory.md](figures/memory.md), and the runs' output
in [larger-than-memory/](larger-than-memory). The first round, with 42 million files, was made at commit 6470f99. The second,
with 48 million, has the code of 45fbe98; the output of its two smaller sizes was lost, so they are not reported. Only its soak's output was kept.
Both had 6 or 8 cores of a very busy machine. The third, on 24 cores of a mostly quiet one at 82d6174, is in the files named `quiet-*`.

**Method.** `catalogue.memory` alone proves nothing, because the kernel caches the rest. `benchmarks/scale/memory.py`
moves PostgreSQL into a memory cgroup before anything is loaded, so that its page cache is charged there too. The limit
is lifted while loading, and set again after a checkpoint. The cgroup stayed within 5 MB of its limit in every run that
outgrew it.

**The first round.** Look-ups cost 2.43 buffer misses each with 7 million files in 800 MB, 2.44 with 20 million in 1.9 GB, and 2.30 with
43 million in 4.4 GB. So the cost follows the share that is cached, not the size. The whole mix raised that only to 2.3 to 2.7:
new files have neighbouring ids, and every per-file table leads with the id. Memory gave no reason for
[packed rows or shards](packed-and-sharded.md).

**What that round did not show.**
- The delays. Other work overloaded the machine. The same look-ups on the same catalogue had a p99 of 651 ms just after loading,
  at a load of 62, and of 25 ms later. After the middle size had been starved, the run was given a larger share of its cores.
- A real disk. This one is virtual, and its host may cache it.
- The highest K. Nothing above 20 was tried.

**The second round** was a soak at K = 12 on 6 cores. It met every condition but the look-ups', whose p99 was 79 ms. The sections
on vacuum and on look-ups below come from it. They rest partly on logs and short runs whose output was not kept.

## The third round: K = 50
We had 58 minutes and 55 GB, so one catalogue grew through all three sizes, with six runs. That left no time for K between 50 and 75,
or for a second run of anything. The check after the soak covers what the short runs wrote too. Look-ups drew on 42 of the soak's 46 million
files; the rest were left by earlier runs.

- **Connections count against the limit.** In a run at K = 140, 300 PostgreSQL processes had 2.3 GB of their own, besides page tables. With half of 4 GB
  as buffers, the processes for K = 100 would probably not have fitted. So we set `catalogue.memory` to 2,400 MiB and ran fewer of them. That also
  sets `max_wal_size`, so the soak had 16 checkpoints, all forced by WAL.
- **Only look-ups ever missed.** At K = 75 the cluster and the load used 22 of 24 cores. The VM's speed varied too: the stand-ins took 1.3 ms of CPU for each
  copy in the first run, and 2.3 ms in that one, although a larger share of its copies came with an upload and a deletion. So the short runs rank the sizes only roughly.
- **Passes over the indexes come sooner than we had reckoned.** From the second round we had expected one for the locks at about every million dead rows.
  The first five came at 1,413,000, 845,000, 574,000, 488,000 and 322,000 stubs. Probably new rows fill the gaps that a pass leaves, so the same number of deaths
  touches ever more pages. At this size it ends with a pass at each vacuum, every three minutes, which the soak had just reached. We withdrew the estimate
  of a pass every 100 minutes at 900 million files and K = 100.
- **The passes cost look-ups little.** Their worst ten seconds, with a p99 of 74 ms, came about when passes over the locks and the names overlapped. Of the other
  twelve spans over 50 ms, five came before the first pass.
- **The queues grew by 2 MB a minute**, as they did by 0.4 MB at K = 12. That fits the hung store's share of the work. We did not count their rows by store.

## What the first soak found: two sources that left a file to each other
Of 16,307 small rules, three expired with no attempt at a copy. They had one or two files, healthy stores, and no warning in any log.
All came within five minutes of an overloaded run, which is how long a mover remembers an idle link.

The scheduler had two tests for leaving a file to another source: that link's pace for a copy, and its rate in bytes. If one link had
the better pace and the other a better rate, each handed the file to the other. Idle links are not measured again, so nothing ended
it. `tests/unit/test_source_choice.py` reproduces that. A link now keeps a file that the other would hand back. That this is what
happened to those three is inferred from the code and the times.

## Two breaches that were not printed
The overloaded mix at the full size counted two breaches, and this benchmark did not yet print them. The catalogue's history for those
minutes had 640 deletions at a store where a rule on the file's dataset was live. Every one was of a left-over attempt, which was never
listed. [The mix reports such a deletion](reports-of-p4.md) if no new copy arrives before the rule expires, and copies were far behind.
That fits, but which two files were meant is not known. The soak that followed had none.

## Vacuum
A 13-minute soak with 4.5 million files seemed to show vacuum keeping up. At 45 million it was plain that autovacuum never visited
the large tables, as it waits for a fifth of their rows to die: 14 hours for the locks at K = 10, and at 900 million files and K = 1, four months.

**When.** We set `autovacuum_vacuum_max_threshold` to 250,000. A fixed number looks wrong for a table that may grow a hundredfold,
since a vacuum reads whole indexes. But PostgreSQL skips the indexes while under 2% of the pages have dead rows, so the dear part
scales by itself, and the cheap part reads only pages that are not all-visible. At K = 100 that is a vacuum a minute for each table,
which invalidates few plans beside the queues' one every 5 s. Two other ways were rejected without a run. A scale factor small enough
for 900 million files would vacuum a small catalogue constantly. A fixed threshold on each table would also work on PostgreSQL 17, but
would let a small table swell to 250,000 dead rows.

The price: `n_dead_tup` leaves out the stubs that a skipped pass leaves, so it flatters. They rose throughout the second soak, to 690,000 each in the
locks and the replicas, and went only just after it. Each vacuum reads their pages again, so the replicas' grew from 0.14 to 1.9 s. With 900 million files that
would be up to half a minute.

**How fast.** The cost limit was 10,000, for the queues' sake. We forced a pass over the locks' 4.7 GB index twice in one run of the mix at K = 12:

| Cost limit | The pass | Look-ups' p99 in the tens of seconds that it touched |
|---|---|---|
| 10,000 | 7.9 s, 560 MB/s | 386, 141 ms |
| 200, PostgreSQL's default | 17.5 s, 250 MB/s | 76, 39, 34 ms |
| No pass | | 47 to 57 ms |

So the server has the default again, and the six queue tables have no pause at all. No pass over those indexes fell within the second soak's measured time.

While `kestrel check` holds its snapshot, rows that die cannot be removed, and a table with 250,000 of them is vacuumed again every 5 s, in vain.
Each try took about 0.7 s. We left that.

## Why look-ups missed 50 ms on six cores
All with 42.5 million files in 4.4 GB on 6 cores, at a load average of 15 to 35, for one or two measured minutes.

We sampled `pg_stat_activity` twenty times a second. At K = 15 a look-up's statement was reading a page in 60% of its samples, waiting for the
fence's WAL in 20%, and running in 11%. A read takes 0.1 ms and a batch makes about twenty, so the disk alone explains 2 ms. But each read ends
in a wake-up, which has to find a core. At K = 18, by `/proc/PID/schedstat`, the catalogue ran for 1.3 s in each second and waited for a core for
1.5 s, and a batch took 8.6 ms at the median and 43 ms at p99. The API's loop stalled for over 20 ms only 74 times in a minute, and never for the collector.

- **Checkpoints** are not the cause: these short runs had none. In the soak each wrote about 200 MB over 270 s, and synced in 0.15 s at most.
- **Overtaking was one.** To spare an overloaded primary, a batch had come to wait twice the usual time before overtaking another. Where all
  batches wait for the disk, that leaves each API process one read at a time. Reads now overtake after 12 ms, which is still fewer batches than their
  pace allows. Separate runs differ too much to show this, so the ways took turns every 2 s within one run at K = 15:

  | Pace, overtaking after, lanes | Median | p99 | Over 50 ms |
  |---|---|---|---|
  | 10 ms, twice the usual time, 3 | 17.3 ms | 56 ms | 2.2% |
  | **10 ms, 12 ms, 3** | 17.6 ms | 49 ms | 0.9% |
  | 5 ms, 5 ms, 6 | 13.4 ms | 67 ms | 3.0% |

- **Smaller batches** improve the median and worsen the tail, as the last row shows. They cost CPU, which is what is short.
- **Overlapping a batch's own reads** did not pay either (`overlapped_reads.py`, six cold names a batch). PostgreSQL 18 reads ahead for a bitmap scan's
  table pages, but never for an index's. On a disk ten times slower, more connections would probably win.

  | Median, p99, PostgreSQL's CPU, in ms | Idle cores | Busy cores |
  |---|---|---|
  | **Index probes on one connection** | 5.1, 11.3, 2.9 | 10.5, 25.9, 3.5 |
  | The batch split over three connections | 3.7, 9.9, 5.0 | 8.3, 20.4, 4.9 |
  | Bitmap scans, with I/O workers | 6.4, 14.6, 4.7 | 12.2, 29.9, 4.8 |

- **The page cache gives next to nothing.** The bytes read from disk equal the buffer misses times a page. Doubling the buffers to half of the limit,
  which is what `catalogue.memory` set to the limit gives, cut the misses from 2.4 to 2.1 a look-up, and the bytes not at all.
- **The big rule takes what cores are left.** It gives way to other copies, not to look-ups. With the default window it made 600 to 1,000 copies a
  second, and with 16 about 300, which saves a third of a core.

K = 15 met every condition for one minute, with p99 46 ms, the default window and a big rule of 500,000, while other work took 4 cores. It missed in two
later runs with 60 and 78 ms. In the soak at K = 12, other work took 14 cores and the load average was 29 to 64. A third of its ten-second spans were
within the limit, and their median p99 was 56 ms. Our own cores were two thirds busy in a sample and ran nothing else, so we suspect the shared disk and
the VM's host for the rest, without proof.

## Mistakes
- The third round began on two cores that other work had not yet left. That touched its first runs, and perhaps all the short ones.
- The first version also reported the bytes that PostgreSQL's processes wrote, from `/proc`. It gave 220 KB for each
  look-up in a catalogue that did not grow, and 1.6 KB in the next run. The cause was not found, so the figure was removed.
- The first soak began with 8.2 million files, and was stopped for want of disk.
- One run of the second round reported 15 breaches. Its look-ups-only phase had started the big rule by mistake, and the next phase's ledger ignores what
  the stores did before its start. So 14 listed replicas seemed never to have been written. The store's log showed each written before it was listed, and not
  deleted until after. The fifteenth was the load failing to follow a rule that had expired.
