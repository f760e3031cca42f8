# A numbered call acts once

## The problem
Each route chose whether to remember its answer. Those with no body did by default, and of the others only those whose author had thought of it.
So [a proxy's repeat ordered an undone erasure anew](bugs/proxys-repeat-overrides-undo.md), and repeats brought back rules, grants, webhooks and pauses.

## Options
| Option | Verdict |
|---|---|
| Keep the HTTP answer after the handler | It is not in the work's commit, so a process that dies between the two acts again |
| Derive an id for each kind of thing | Grants and pauses have none |
| Keep the last write's result in that write's transaction, by default | Chosen |
| The same for new rules | Their answer is read after a commit that many calls share, and a first try now writes no row there. They get derived ids instead |

A route that does otherwise must say why in `repeats`. A write whose result is not its route's answer fails at its first numbered call, and so does a merged write in a route with an answer.
A row with an answer is not marked `done`, since 0.6 would answer its repeat with no body.

A proxy's id now counts for Rucio's client too. That client's own repeats are new calls to the proxy, and are still known by other signs.

**A wrong guess.** At first a repeat left its handler at once with the kept answer. But a pause of deletion adds what the cells say now, so the handler goes on from that answer.

## What it costs
Medians of 25 single calls to an API in the test's process, on one cell. The machine's load was about 130 on 32 cores, so the times are the least of each, and show only that nothing is much slower.

| Call | Statements before | After | Least ms before | After |
|---|---|---|---|---|
| An erasure, numbered | 34 | 34 | 5.8 | 7.3 |
| A new rule, numbered | 9 | 9 | 4.4 | 6.1 |
| A new dataset, numbered | 6 | 6 | 2.3 | 2.1 |
| An erasure, by Rucio's client through a proxy | 34 | 35 | 6.8 | 6.4 |
| A new rule, likewise | 8 | 9 | 9.3 | 4.3 |
| A new dataset, likewise | 6 | 7 | 1.3 | 1.9 |

The answer travels with the transaction's deferred writes, and stays in the call's row for 7 days. Behind a proxy, each write by Rucio's client now has such a row.
With several cells, a derived id is claimed in the directory like one that a client chose. That was not measured.

## What is left
With several cells, the repeat of an attachment with a store may register its files again before it meets the earlier try. That changes nothing, but can be refused, as if a file's erasure has become final.
