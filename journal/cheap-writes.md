# Cheaper writes, and a history of packed rows

**Status:** in use. History takes a sixth of the bytes. Writes cost about 4% less Python and 8% less PostgreSQL, where the goal was half.
A file takes three quarters of the bytes that it did in 0.1, where the goal was half too.

## Where the cost lies
In the mix at K = 60, of 142 ms of CPU for K = 1, Python inside write transactions took about 16 and their statements about 18.
No item was large. In [the replay](cheap-transactions/replay.py) with small batches, and each deferred write sent by itself:

| Statement | ms of the server's 19.5 |
|---|---|
| Counters, 300 rows | 2.5 |
| Quota: planning, and the check at the commit | 1.5 |
| Reading files | 1.4 |
| Rewriting files | 1.2 |
| Events | 0.6 |
| Each of the others | under 0.5 |

**The size of a batch matters more than all that follows.** With 40 uploads or one rule in a transaction the replay takes about 29 ms, and with 200 or ten about 18.
A statement's mean time is three to ten times its least: the check of quota takes 22 µs at best and 250 on average. We take that for cold caches.
So a statement costs by the tables and plan nodes that it touches, and joining two saves only the message. We had expected far more of that.

## What each change gains
`replay.py 10 small writes`, and without `small`, on Python 3.14 and a busy 32-core AMD EPYC VM. Copies that ran on different cores differed by up to half
for the same code, so **the variants of a column ran at once on one core.** Figures are milliseconds of CPU for K = 1, as Python + PostgreSQL.

| Each row has those above it | Small | Small again | Large | Large again | Messages, small |
|---|---|---|---|---|---|
| Before | 18.2 + 17.5 | 20.2 + 19.8 | 11.3 + 9.2 | 11.5 + 9.8 | 30.4 |
| Packed events (`cd44224`) | 18.0 + 17.1 | 20.4 + 19.4 | 11.3 + 9.1 | 11.7 + 9.5 | 30.4 |
| Fewer round trips, and a leaner query of progress (`2385280`) | 16.8 + 16.4 | 20.4 + 19.7 | 11.0 + 8.6 | 11.3 + 9.2 | 23.2 |
| The grid's check, the fence and the check of quota are prepared | 16.9 + 15.9 | 20.0 + 18.8 | 11.0 + 8.3 | 11.1 + 8.8 | 23.2 |

- **Round trips.** A volatile function takes a new snapshot for each statement, so one call can lock and then read. Independent reads share a statement, as its columns.
  A rule and an upload's start each went from nine round trips to six.
- **Prepared statements.** What travels with BEGIN and COMMIT was planned each time. In the mix, planning fell from 205 to 117 ms a second. Most of the rest is the same few
  statements planned again, which we put down to the vacuums of the queues. At first they were prepared on connecting, which waits for a migration's lock and would have looked like an outage.
- **The announcer** pauses up to a second under load. In the mix, the rules whose progress is read fell from 2,400 a second to 1,800, of which 1,200 are the load's own polls.
  The replay does not show this.

## Built, and not kept
| Option | Small | Large | Why not |
|---|---|---|---|
| As kept | 14.5 + 14.0 | 10.1 + 8.1 | |
| [Make an upload's locks as it starts](cheap-writes/locks-at-start.patch) | 14.6 + 13.6 | 9.6 + 7.3 | The evaluator's work only moves into the API's smaller batches. This is the most that it could gain, since the patch races with new rules. To mend that, a rule would have to wait for every open batch of uploads |
| [Remember each pattern's counters and tasks](cheap-writes/remembered-differences.patch) | 14.0 + 13.9 | 9.6 + 7.9 | 3 to 5% of Python, in one process that sees all uploads. Several processes would hit less often, and each would keep 10,000 patterns |
| Replace asyncpg's test of each array element for a sequence | 14.3 + 14.4 | 9.8 + 8.0 | 1 to 3% of Python, for overwriting a name inside the library |

Sorting the counters' rows gained nothing. Finishing an upload without first reading its file was not built: the mix spreads calls over the API's
processes, so the attempt's id would have to carry the file, signed.

## History
K = 1 wrote 92 events a second at 169 bytes each, or 120 GB in 90 days. A transaction's events now share a row of at most 128. Each has its DID and five bytes,
which point into the row's own list of words. In the mix at K = 60, 128,648 events lay in 3,440 rows, and took **29 bytes each** with the indexes.
An event that is alone in its transaction gains nothing.

| To find a DID's events | Verdict |
|---|---|
| An index entry for each event | Not built. It alone would be nearly the whole allowance of 34 bytes |
| A row for each transaction and range of ids | Not built. Batches of 40 would fall into rows too small to share their overhead |
| **An inverted index of the ids divided by 32** (kept) | Under 3 bytes an event with the primary key. A look-up also reads its neighbours' rows |

Ids are counted back from the row's, which steps by 128, so cursors and the order of ids are as they were. The migration keeps old ids, and
packed a million events in 6.5 s. Reading costs more. In one pair of runs of `benchmarks.operations`, side by side:

| A second | Before | After |
|---|---|---|
| Files' histories | 12,600 | 7,800 |
| Events from the feed | 94,000 | 82,000 |
| Events trimmed | 449,000 | 252,000 |

**One decision still reads events,** and it had a bug. Registering a path that Kestrel once wrote asks the history whether a DELETE may still land there.
With `history.keep` shorter than a delete token's life, the answer was no. Trimming now spares those events. A table of its own would cost a row for each deletion.

## Bytes for each file
`benchmarks.peer many=10000`, once, for files with 62-character names, two replicas and two locks. Its list of tables still named `replicas` and `locks`,
which are views and have no size, and was corrected first.

| | 0.1 | Now |
|---|---|---|
| The files' tables, as used | 1,313 to 1,331 | 1,066 |
| The same, compacted | 858 | 634 |
| The whole database | 1,892 to 1,929 | 1,318 |

The first two rows owe their gain to [one row a file](one-row.md). What is left to take, by estimate, comes to about 120 bytes and not the 205 that half needs:

| | Bytes | What it would cost |
|---|---|---|
| The index of `contents` by file, which `file_states` can answer | 31 | Sixteen queries change, among them erasure's, and `kestrel check` could not find a stray row by ranges of files |
| Full pages in `file_states` | 29 | Fewer updates stay on their page. Two fifths already do not |
| Narrower times in a replica | 32 | Precision, and a new layout |
| An index of owners by ranges of ids | 24 | Paging needs a sort |

## Tables that are never trimmed
| Table | Why it stays |
|---|---|
| `stated_rules`, `erasure_requests` | The API promises that an id which is used again makes no second rule and overrides no undo, however late. A row is about 100 bytes for each rule |
| `claimed_paths` | A path that was handed to deletion must never be registered. It grows only with adopted and dark files |

## Still slow
A small rule's median in the mix at K = 60 is 1.7 to 1.9 s, against 0.33 s in 0.1 at K = 100. It passes the API, the evaluator and several steps of a mover, each of which
pauses up to 200 ms under load. Nothing here removed a stage.
