# Requests to stores go in lists, beneath the driver

**Status:** in use. The goal, movers and reapers at half their CPU, is missed.

## The problem
On [Python 3.15](interpreter.md), at K = 12, a small deletion took the reaper 394 µs and a copy the mover 536. By `perf`, 72% of either is the interpreter, 8% the kernel, 6% TLS and 4% the loop.
No function has more than 8%. So the cost is the number of calls, at about 0.7 µs each, and most of them lie between a file's coroutine and the socket.

`python -m tests.simulation.costs` counts them in virtual time, where the machine's other work changes nothing. It counts each resumption of a coroutine too.

## Options
Variants ran side by side at K = 12 with no look-ups, once, on a machine whose load rose from 25 to 60. Two copies of the same mover differed by 8%.

| Option | Result | Verdict |
|---|---|---|
| A bypass that takes a claim's plain files through all stages in one coroutine ([patch](lists-at-stores/bypass.patch), against `289152d7`) | Reaper -28% | The most to be had in Python. It repeats the choice of a witness and the last look, knows only small files on one cell, follows no redirect, keeps no limit, and waits for its slowest file |
| **A list for each store, beneath the driver** | Below | Chosen |
| Writes, and the resumptions after answers, in bunches ([patch](lists-at-stores/bunching.patch)) | Mover -10%, reaper +6% | Noise |
| A native thread for requests | Movers and reapers -21% in an earlier prototype, which is 6 to 7% of all CPU | Not taken. It needs a compiler, could not replace the Python client, and lists have since taken a part of its gain |
| Reading twins in the transaction that dooms | Not built | It saves one read, but an adoption that commits in between would be seen by neither side |
| glibc's heap on huge pages too | All CPU -1% | Noise |

## The choice
A file keeps its coroutine, so each judgement stays where it was. Three of the driver's calls join a list: the reading of a small witness, the look at the marker with the check of a copy, and the DELETE.
What is the same for a store is done once for its list: the notices of successors, the marker, the token and the text of the headers. `net/volleys.py` sends the requests with no coroutine for each.

- A list knows only that a file passed, or what the store said to its DELETE. Any other is asked about again alone, by the old code. A store that fails, or answers unusually eight times in a row, gets no lists for 10 s.
- It waits in the store's lanes like any request, and follows redirects. So dCache, EOS, StoRM and XRootD take it, and so do the auditor's deletions. S3 does not.
- Where a look at the marker speaks only for its own connection, as at XRootD and StoRM, eight small copies follow one look.
- A COPY stays by itself. At a real store it streams its progress for seconds, and can be stopped.

| Calls for each | Before | After |
|---|---|---|
| Small deletion | 433 | 338 |
| Large deletion, by a copy of its witness | 860 | 760 |
| Copy | 430 | 425 to 433 |

The second column has a few small trims too. A copy's check lost about 20, and the scheduler's share varies by as much with the order of events.

**The CPU fell by less than the calls.** Before and after ran side by side, twice, at K = 8 with no look-ups, on a machine with a load of 75 to 105.

| ms for K = 1 | Before | After |
|---|---|---|
| Reaper | 14.5, 11.2 | 12.6, 10.8 |
| Mover | 18.0, 14.4 | 18.3, 14.7 |
| All | 121, 99 | 119, 97 |

So the reaper gained 13% and 4%, and the mover nothing. Most of the calls that went were resumptions, which are cheap. At that K a list has only a few files, and no larger one has been timed.
About a fifth of the mix's witnesses are older than their store's marker, as imported ones are. Their reading needs a look at the marker first, and is in no list yet.

## What it costs
An unusual outcome costs its store one more request. A store that hangs is waited for 3 s longer by a check, and 10 s longer by a DELETE, once.

## What the fixes since 0.5 cost
0.5 and `289152d7` ran side by side at K = 4, once, with every call and statement counted. Calls rose by 4% in the API, 7% in the mover and 4% in the evaluator, and fell by 1% in the reaper.
Statements rose by 2%, and buffers and WAL did not. Two of the rises grew with the number of stores: each upload looked at every store for a missing marker, and each batch of deletions compared its stores' sites with all others'.

## What stands in the way
Of a copy's 430 calls, about 110 are the scheduler's, 90 the catalogue's and 70 HTTP's. The scheduler admits each file by itself, for the sake of exact shares.
A file's row is written eight times from its upload to its copy's end, and six of those must commit before or after a request.

PostgreSQL took 29 ms for K = 1 at K = 14 with no look-ups. The statements that hold and write files took 9.5, which is its floor with this design, and the others 9. The rest is messages and commits.
Daemons that poll for seldom work took about 4 of the 29, and as much again in Python. They now poll every 2.5 s under load, which matters only on a small machine.

The Go stand-ins' profile is flat. The largest part that is not the kernel's is the checking of signatures, which real stores do too. They were left as they are.

Each upload also leaves its client's path to be looked at once its token has ended. That is one more request and about 100 calls in the reaper, hours later, so no run of the mix shows it.
