# The schema: plain rows, one entrance

**Status:** replicas and locks are now [packed in one row](one-row.md). The rest stands.

## The problem
The catalogue must hold 900 million files, later 9 billion, each with a few replicas and locks, and complete 3,500
verified copies a second in bursts. Rucio manages 60 to 300, because each copy costs it several statements. Whatever
we chose also had to make P4 (no locked replica or last copy is deleted) hard to break by accident.

## Options tried
Four models were prototyped before any product code. The scripts and raw output are in [schema/](schema/). They ran on
PostgreSQL 18, 8 cores, fsync on, 20 million files, all in memory, single runs.

| | A: plain rows | B-wide: arrays in the file row | B-split: arrays in a narrow row | C: bitmaps |
|---|---|---|---|---|
| Copies/s, batches of 500 | 301k | 349k | 458k | 524k |
| Copies/s, batches of 10 | 28k | 37k | 37k | 21k |
| Rule on 3 million files, 8 workers | 7.2-7.9 s | 6.4-9.6 s | 2.3 s | 0.9-1.0 s |
| Bytes a file | 641 | 511 | 648 | 338 |
| WAL bytes a copy | 684 | 947 | 411 | 43 |
| One store's replicas, rows/s | 1,100k | 230k | 70k | 1,000k |

Queues with one row for a batch of files did 301k copies/s against 116k with a row for each. One counter row for each
rule cost 35 to 59% of the small-batch rate. Model A without its lock on the file left 58 of 3,000 files with no copy.

## What failed, and wrong guesses
- "One row a file gives HOT updates" was half true. A batch rewrites every row of a page, so B-wide got 47% and wrote
  the most WAL.
- Bitmaps were the slowest on small batches, which is what the daily mix consists of.
- Sorted locking did not end deadlocks: `SKIP LOCKED` keeps its lock on a row that fails the recheck. Queue rows are
  therefore taken before files, and deadlocks are retried.

## The choice
**A, plain rows.** The prototypes preferred B-split, but every model is eight times above the target or more, so speed
could not decide. A real replica has eight fields where the prototype had three, a popular file can have thousands of
locks, and operators must be able to read the tables. The price is that every writer must hold the file first, so
there is one entrance: see [one-entrance.md](one-entrance.md).

What differs from the prototype, and why:
- **A replica's key is (file, incarnation), not (file, store).** A failed attempt, a bad copy and its replacement can
  then lie at one store together, each with its own path, and nothing has to wait for a DELETE.
- **A wanted copy has no replica row until its attempt begins.** A rule on 3 million files writes locks and 30,000
  queue rows, and a store that is down causes no writes at all.
- **The path is not stored.** It is made from the name, the file id and the incarnation. That saves about 100 bytes a
  replica, and a dump line can be matched on two integers.
- **A copy that a rule cannot place is a lock at a negative store.** The rule's counters and the reaper then see it
  with no second table.
- **No table is partitioned yet,** though every per-file table leads with the file id. Names must be unique across all
  files, which a table partitioned by id cannot enforce. Partitioning the others was not measured.

## What would reopen it
Vacuum falling behind on `replicas` or `locks`, or a catalogue whose indexes no longer fit one machine's disk.
