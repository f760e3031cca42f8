# Comparing a dump with the catalogue

**Status:** in use. The figures are from before replicas were [packed in one row](one-row.md), and have not been measured since.

## The problem

A store's dump has up to 80 million unsorted lines, and the catalogue has no index of replicas by store. The comparison
must fit in 4 GB and 5 minutes, and must not slow look-ups. An earlier spike had chosen DuckDB's full join and export by
ranges of file ids. What was open was the key. A path that Kestrel wrote ends in its file id and incarnation, so the
join could be on two integers, with no name leaving PostgreSQL.

## Four keys

`dump-comparison/keys.py`, on 8 million replicas and a dump with 800 missing and 8,000 unlisted files. A further 100
lines were given another folder, as if someone had moved those files. One connection exported; the times are single
runs on a shared 32-core AMD EPYC VM whose load was near 70, so only their ratios mean much.

| Key | Export | Exported | Join, CPU | Moved files found |
|---|---|---|---|---|
| File id and incarnation | 5.9 s | 79 MB | 8.4 s | **0 of 100** |
| Path | 26.6 s | 428 MB | 6.1 s | 100 |
| Path, hashed by DuckDB | 26.4 s | 428 MB | 4.2 s | 100 |
| Path, hashed by PostgreSQL (MD5) | 33.5 s | 199 MB | 7.5 s | 100 |

Ids cost the catalogue under a quarter as much, and give a wrong answer: a file with its suffix in the wrong folder
cannot be read at its listed path, and is reported neither lost nor dark. Checking the rest of the path needs the name,
and so do a dump's sizes and checksums, which are in the same row. With that join paid for, ids save nothing. They would
also need a second join for imported replicas, whose paths have no suffix. Cutting the suffix out of each line cost
DuckDB more than hashing the whole path did.

**We join on DuckDB's hash of the path.** A collision can hide a finding but cannot make one, since every finding is
checked again by its real path. Hashing in PostgreSQL halves the bytes sent, but spends the one machine that we cannot
add more of. The price is that the path's formula exists in SQL as well as in Python; a test compares the two.

## Wrong guesses

- **We expected the join to be the cost. Reading the lines was.** On 8 million lines the join took 3 CPU seconds, and the
  first parser 45. Of a million lines, `trim` with a list of characters took 1.1 s for each column, against 0.18 s for
  `split_part`.
- **Avoiding `trim` with a `CASE` gained nothing at first** (48 s, with a cheaper compression too). Our `WHERE` on the
  finished path seems to have been pushed down by repeating the expressions under it. With one step in each subquery, and
  unwanted lines given a null key and dropped later, it took 18 s.
- **Registering 10,000 files took 17 s, 14 of them in PostgreSQL.** Its look-up of claimed paths was a join on `md5(path)`,
  planned while that table was empty. Asking for `key = ANY(...)` instead made it 4 s.

## What would reopen it

Look-ups more than doubled during the run at 80 million lines, on a machine too busy to say why. If a quiet run agrees,
the export must be paced.

Each dump scans every replica of every store. At 1,000 stores and 9 billion files, one export should serve all the dumps
that are due, or come from a standby. Neither is built.
