# Listings, sweeps and restores that read little

## The problem

With 3 million rules, a list by scope, expression, activity or most states worked out every rule's state, at 12,000 a second. An attribute that no rule named stirred 1.3 million rules for 103 s.
A restore's list of losses was unfinished after 27 minutes. With 1,000 stores, any change to one cost every process 69 ms, and each steward held one row of cell 0 for 19 ms a second.

## Lists of rules

Each filter has an index. If there are several, each is counted up to 5,000 and the least leads. The others are tested in SQL before any state is worked out. `python -m benchmarks.own_size` counts the buffers.

A rule's state is never stored, so no index can have it. But a rule that is not OK has been announced so, or has work in a queue that ends in that. The list takes both, and then works out the states as before.

| Option | Why not |
|---|---|
| Only what was announced | A rule that has just gained a file would be missing from `state=REPLICATING` |
| An index of the counters of unmet locks | Their updates would cease to be HOT, and they are the busiest rows |
| A column for the scope | Its backfill would rewrite each rule in each part. A side table takes two small index entries |
| Joining the scope's names | A rule may be on a file, and a scope may have 500 million |

**Cost.** A rule has five more index entries, and its first announcement is no longer a HOT update. `state=STUCK` reads all rules that are not OK: going by the announcement [missed some](bugs/stuck-listing-lags.md).
The side table also has the kind of each rule's DID. With many cells their first pages are small, and double: 19 cells had taken up to 6 s on a busy machine for the first thousand.

## Collections by their totals

A search by `length` or `bytes` read its whole scope, at 4 µs a dataset. `collection_sizes` now has each dataset's totals, indexed, and a trigger logs in `resized` those that have changed since.
A search takes its candidates from both in one snapshot, adds containers and spread collections, and tests each as before. So a late or dead expirer makes it slower, and never wrong.

| Option | Why not |
|---|---|
| An index of the counters | Their updates would cease to be HOT, and a total is the sum of shards that may be negative |
| Marking the dataset's own row | Uploads to one dataset would wait for each other |
| Only closed datasets | Many users close none, and files also leave closed ones |

**Cost.** One more small row for each dataset whose members a transaction changes. It is not timed.

## The ids of ended rules

They were kept for ever, at 53 GB a year for K = 10. Each now goes a year after its rule. That is far longer than for tries, because a repeated import relies on them too.
The upgrade stamps all ids through a column's default, without writing a row, and the sweep clears the stamp of one whose rule lives. A walk of the whole table would need no trigger, but falls behind near K = 100.

## Attributes

The trigger steps through the index of expressions, and records no drift for a key that none of them contains. It gives up at 20,000 different ones.
Dropping the drift later, in the evaluator, was weighed. But a rule can seem pending meanwhile, and every such rule must then be found in every cell.
A sweep now stirs only the rules that it concerns, and those that were announced as not OK.

## A restore's comparison

The replaced catalogue was read without pinned plans, so each page merge-joined `dids` from its beginning. Pinning makes it linear.
Both catalogues then sum hashes over ranges of 4,096 ids, in one plain pass for each table, and only ranges that differ are compared by name. Cells do that side by side.

Things are matched by name, and the sums are by id. So the names are summed first. If any id has two names, as it can after a restore onto a new machine, nothing is skipped.
Side by side at a load average of 90, 2 million files with 20 changed datasets took 154 s to list before and 43 s now. The whole command fell from 86 s a million files to 32, against a goal of 3.
In a profile of 500,000 files the sums took 1.3 s a million, and each range that differed 0.3 s. What stands in the way is the rest: loading the dump and building its indexes took 3 s a million even on an idle machine.
Only a restore that swaps in the base's own files would avoid that.

With 2 million packed files the command first took 72 s a million, at a load average of 80. Nearly half was the benchmark's own fault, as some of the 32 s may have been:
its last name had a random date, so half the catalogue counted as newer than the backup. With that mended, no statistics of the packs' arrays (13 s, then 2), and births sought by the pack, it took 15 s a million at a load average of 55.
Those are single runs. Loading the dump's text is a third of what is left, and the 20 ranges that differ a quarter.

Hashing the existing pages was weighed: it needs no such argument, but still looks up two names for each membership.

## Stores and tallies

| | Before | Now | How |
|---|---|---|---|
| A process's CPU for a change to one of 1,000 stores | 69 ms | 5 ms | It asks for the rows' hashes, reads those that it lacks, and keeps its index of expressions unless that would differ |
| One exchange of 1,000 tallies, in cell 0 | 20 ms | 4.4 ms | Arrays in place of JSON. The change is worked out before the shared row is taken, and the steward subtracts its own |

Both were timed on a busy machine. A row's `xmin` would be cheaper than its hash, but a failover can give one out again.
Summing without any lock was weighed: every steward would read every cell's row, which is quadratic in the cells.

## Dumps

Every dump lay in cell 0's tables for its grace period: by estimate 720 GB a week through its WAL, standbys and backup. A collected dump can be had again, so it now lies in an unlogged table.
A folder or bucket was weighed. It would also spare cell 0's disk, but every cluster would need one that all auditors reach.

**Cost.** A failover begins the grace period of each open collected dump again, which puts off the cleaning of dark files. Dumps are still compared twice, and not staggered.
