# A server is compared with the commits that it acknowledged

**Status:** built. See `catalogue/db/acknowledged.py`.

## The problem

[The watch of 0.6](own-server.md) covered only a site's own server, only transactions with events, and wrote the folder a second after the answer. [Vouching](vouching.md) covered only directories.
So [the default server](bugs/l3-lone-server-on-old-disk-erases-saved-data.md), [an attachment](bugs/own-server-loses-attachment-unnoticed.md), [the last second](bugs/l4-own-server-loses-last-second-unnoticed.md) and [any further cell](bugs/put-back-cell-gives-new-dataset-anothers-files.md) could go back unnoticed.

## The choice

`last_commits` already had a number for each of the API's connections, written in the commit itself. A process now remembers that number, and writes it into the folder before it answers.
A server that has a lower one has gone back. The test is exact, so a crash is never taken for that, and concurrent writes hide nothing.

| Part | How |
|---|---|
| Which commits | All of a process that serves callers, a daemon's that have events, and every branch of a crossing |
| The record | One file of 512 slots for each cell. A session's id picks its slot, so there is no lock and nothing to clean up. A checksum tells a torn slot |
| Restores | Each begins a new *line*, dated by the time of day. Commits of an earlier line do not count. One of a later line shows a disk from before that restore |
| Several cells | A cell that is behind is closed. It cannot change a setting, and a pause of deletion would leave ids and allowances to be given out twice |

## What else was weighed

None of these was built.

| Option | Why not |
|---|---|
| A row in `own_server` for every lone server | Processes of 0.6 would doubt each start that nobody saw, and every look-up would need a fence |
| The position in the WAL | A server that went back passes it again, and a dump has another |
| One counter that every commit raises | All commits would queue for its row |
| Vouching for every cell by its ids in the others' parts | It misses a lost rule, undo or allowance. It would still help if the folders go back too |
| A sync of the record for every commit at Kestrel's own server | It doubles a commit's syncs, and helps only if power is cut within a second and the disk is then put back |

## Wrong guesses

- The record was to be named by the server's system identifier. A move by `pg_dump` changes that.
- A restore's staged database is the same cell on another line, and would have made the live one seem behind. So the database's name is part of the record's.
- A process found the catalogue behind, waited for a restore in place to commit, and then marked it behind again. It now looks once more under the lock.
- A session that is only closed has the number 0, which is lower than any. It counts as forgotten.

## What it costs

An empty transaction of a caller at a lone server, 1,500 of each in turn, on a machine with a load average of 130 on 32 cores:

| The record is | Median | Slowest 1% | The process's CPU |
|---|---|---|---|
| Not kept | 2.47 ms | 13.4 ms | 458 µs |
| Written, as for Kestrel's own server | 2.40 ms | 14.3 ms | 464 µs |
| Synced too, as for a site's own | 4.79 ms | 20.5 ms | 823 µs |

A site's own server is spared the statement that 0.6 sent before each commit. A daemon's commit with events, and each branch, writes one more row, with no further round trip. Those were not measured.

- A catalogue that is behind is an outage until the operator acts. That includes a site's failover that loses one commit.
- If the time of day steps back between two restores, the second seems to be behind. Removing `commits/` ends that.

## What it cannot see

[Folders that go back with the server](bugs/server-goes-back-with-its-folder.md), while no process runs on. A daemon's commit that has no event. A loss that only a machine which is down knows of, until that connects.
