# The CPU of a deletion and of a call to a store

**Status:** the reaper has a coroutine for each file. A version on sets gained nothing, and is in `deleting/sets.patch`.

## The problem
A deletion cost the reaper about 500 µs, and 10,500 a second would be five cores. Adding up micro-benchmarks gave a floor near 110:
two calls, a tenth of a signature and two changes of a file. We guessed that the gap lay in tasks, futures and context managers.

## How it was measured
`python -m benchmarks.deletions` ends rules at a steady rate, with one reaper and 30 stores, on Python 3.14. The VM had up to twice as much
work as cores, and one variant took 313 µs and 486 within two minutes. So variants ran side by side, and only figures of one round compare.

| Reaper, µs a deletion at 1,500 a second | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Before | 508 | 530 | 350 |
| With the pool below | 444 | 486 | 313 |
| The floor in place: sets, and a bare client with no timeouts, limits or errors (`deleting/floor.patch`, with `FLOOR` set) | 358 | 374 | 246 |

So the guess was wrong. With everything taken out that we could take out, four fifths remain. Floors from tight loops do not hold in a
process that does many things in short bursts: under the profiler a signature took 150 µs here, and 35 by itself. The profile is flat.
Writing to sockets has 14%, the loop with its reads and TLS 16%, and transactions 17%.

## Connections
The reaper made 0.07 handshakes a deletion on the busy machine, at a millisecond or more each. There were two causes.
A request that had waited 30 ms by the clock opened a connection, even if the process had simply not been run. And all but two connections
were closed after 5 s, so each burst opened them again. Now waits are counted in ticks of a timer and in time at rest, a freed connection goes
straight to the next request, and spare ones stay for 30 s while a process has under 800.

| Handshakes, one run each | Before | Waits in ticks | And kept longer |
|---|---|---|---|
| 27,000 deletions at 1,500 a second | 1,881 | 1,245 | |
| 28,000 at 1,000 a second | 684 | 546 | 383 |

A plain context manager for a store's slots and a parser that is reused went in with these. Their gains are too small to measure here.

## Sets
| Version | Against a coroutine for each file |
|---|---|
| A whole task at a time, 8 calls at once, settled in the transaction that records it | -11%, -5%, -15%; the catalogue's time did not fall |
| Files with the same witnesses together | -11%, and -5% for large files, in one pair each |
| Files that are ready leave the slow ones behind | From -4% to +10% in ten pairs, +3% on average |

The first lets a hung store hold up a whole task. In the second, one file whose reading always hangs for 30 s would make its
companions' witnesses too old, at every try. The third is right, and was 100 lines longer with no gain, so it was taken out again.
We did not find where it loses what the others gained.

## Finished uploads
Each upload has a task that is due after 5 s, in case its client says nothing. The verifier loaded every such file and gave it a coroutine. Now one
statement names the files that still have an open upload, and the other tasks are dropped in the same transaction. With ten files to a task, an upload
went from 24 µs to 5 in the verifier, and from 23 to 20 in the catalogue (one run each). Dropping such tasks before they are claimed
was not built: the tasks that wait for a hung store would be read again in every round.

## What would reopen it
A quiet machine on which sets show a gain. Or stores that take several requests in one write, since the system calls and TLS are most of what is left.
