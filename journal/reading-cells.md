# Reading rules, totals and events from several cells

## A spread rule's progress

The cells' core read a spread rule's state in a crossing: it held the collection's gates in every part, and ended with two-phase commit.
That is right, but clients poll, and a poll changes nothing. In a merged batch, one spread rule would also make all its neighbours wait for a silent cell.

Reading without any gate is wrong. A spreading that is only prepared at the home hides a part that may already have an acknowledged file.
A change that is only prepared in a part leaves that part OK under the old terms.

**It is enough to pass the gates, and not to hold them.** A branch is prepared in every cell before anything is decided, and keeps its gates shut until it commits.
So whoever finds a gate open, and reads afterwards, sees all that had been decided anywhere before. The poll goes like this:

1. At the home: pass the gates, list the parts, read the progress.
2. In each part, side by side: pass the gates, read the progress, and compare the rule's terms with the home's.

The home comes first because it may hand work to a part, as when it follows a change to a store. In the other order both could seem idle.
A part may be ahead of what was read at the home. Its terms then differ, and the rule is read again. If the home has not changed after all, the part is really behind, and counts as pending.

| One poll of a rule in three cells | Median of 300, in three rounds |
|---|---|
| As a crossing | 9.0, 8.3, 8.2 ms |
| Cell by cell | 4.3, 4.1, 3.9 ms |

The two alternated, on one busy server without standbys, so trust only the ratio. With standbys the crossing waits for three commits in turn, and the reads for two.
What matters more is that each step is an ordinary merged read of one cell.

The gates are tried and let go at once, so that a poll of thousands of rules takes no room in the lock table. Trying alone could starve on a container that is
linked to all the time, so a reader queues for 100 ms at those that are shut. What is still shut then is asked for again, for 10 s at most.

## The status

Each cell's measures are read as before, and added up in Python. Problems with daemons, servers and backups are judged cell by cell, since one cell's reaper does not stand in for another's.

Partial sums with a flag were rejected: a graph or a script would not look at the flag. So totals are null or absent while a cell is silent. A fixed time limit for each cell was rejected too, since a slow survey would pass for silence.
A cell is left out only while it cannot commit.

A spread rule counts at its home. But the cause for which it is stuck may be in one part or in several, so each cell also names its spread stuck rules, and repeats are taken off.

Processes count their own transactions and crossings, and report them with their heartbeats. PostgreSQL's counts would include every fenced read.

## The pause of deletion

A lease, by which a cell stops deleting when it has not heard from cell 0, was considered. It is not needed: the API itself takes the pause to every cell, and succeeds only then.
What could mislead was the status, which showed cell 0's setting. It now asks every cell. `quiet_at` is reckoned in each cell after it has the pause, since a repeat may come hours after cell 0 committed.

## The feed

One order for all cells would need a common clock, or a wait for the slowest. So each cell keeps its order, and pages are interleaved by the time of day.
A cursor that lacks a cell stands before that cell's first event, and not before its oldest kept one. Otherwise a trimmed event would be skipped in silence.

Event ids were first to get a range for each cell, as files' have. But a restore takes them up to the time in microseconds, which lies in cell 6's range.
So the cell's number goes above bit 52 when an id is shown. The price is that ids from cell 2 on do not fit a double.

A wrong guess: that parts record events of a collection. All are at its home, so only a file's history needs several cells.
