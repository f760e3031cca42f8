# A store that is too busy for one mover

**Status:** in use: the mover that holds a store's lease takes on helpers by itself, and they divide its files by id. [Its thresholds](ceilings.md) have since changed.

## The problem

At K = 300 the busiest store takes 3,500 copies a second, the big rule's included. One mover leased it, and
[a copy costs a mover 380 µs or more](mover-cost.md), so it made at most about 2,600. We had hoped to make copies cheap enough, and gained a tenth.

## Options

| Option | Verdict |
|---|---|
| Divide by task, or give bulk work to another mover | Not built. Two rules may want one copy. Each mover would take the other's open attempt for an orphan and discard it, perhaps for ever. |
| One scheduler, with child processes for the requests | Not built. Fairness would stay exact, but it needs supervision and a protocol, and the parent keeps about a third of the cost. |
| Split tasks by file when they are queued | Not built. Whoever queues must know the number of movers, and changing it leaves old tasks mixed. |
| **Every mover reads every task, and takes the files whose id modulo n is its number** | Chosen. |

Only the lease's row knows n. A mover settles its portion by taking its finished files out of the task, so a change of movers at any moment can repeat
work but not lose it. The transaction that begins a copy compares the ticket's portion with the lease, as it compared the holder. Stores that are not shared pay nothing.

The holder alone decides. It adds the least busy mover while its own rate at the store is over 800 copies a second and a quarter above the mean mover's,
which is when moving whole stores can no longer help. We did not use the mover's CPU as the sign, since a starved process shows a low one.

## Measured

On a shared 32-core AMD EPYC VM at a load near 60, with Python 3.14, one run each:

| | |
|---|---|
| `benchmarks.transfers busiest --files 150000 --movers 3 --slots 1000` | 6,330 copies a second, with two helpers, at 379 µs of the movers and 79 of the catalogue each |
| One mover with 200 slots, within the same quarter of an hour | 1,100 to 2,100 copies a second |
| The mix at K = 50 with four movers, for 30 s, without look-ups | The busiest store gained two helpers during the run. Every condition held, and small rules' p99 was 2.3 s. 25 copies arrived whole and were given up, probably at those changes. |
| The fault test for 120 s with seed 17, with the thresholds lowered to under one copy a second | 73 faults, 21 helpers added, and no breach |

## Helpers that never came

In the mix at K = 150 and 180 one mover was full while others idled. A change of movers waited for every copy at the store to end, and
otherwise tried again after 30 s. We infer that this never happened: a full mover is slow to record, and some copies wait for the hung store.
A test with one hanging copy shows the stall. A store now changes movers if no more copies are left than it makes in a second.

## Its costs

- A change pauses the store for up to 1.5 s, and each of its movers then reads its tasks again. Helpers do not wait for theirs, which the next owner checks.
- A store that always has long copies in flight is never shared, as it is never handed over.
- Shares and windows hold within each mover, and the inbound slots are divided equally, not lent.
- Each mover's failures count towards a task's attempts, so a rule at a shared store is called stuck sooner.
- A dead mover's stage request at tape is not ended for a shared destination. Its holds run out by themselves.

## Two faults found by reading

A helper's files are its alone, and so are its slots. With `max_inbound` below the number of movers, a helper had files and no slot, and
they waited until it left. Giving each at least one slot would pass the store's limit, so a store has at most as many movers as slots.

A mover that is paused after committing a path can send its COPY after its successor has given that path up and the reaper has cleaned it.
The bytes were then dark until an audit. A look at the clock before sending would only narrow the gap. So a mover whose result is refused
looks whether the path is forgotten and has bytes, and lists it again as `deleting`. Not as a leftover, which could be made available while
the first DELETE is still on its way. The audit is still needed if that mover dies, or ends its copy between the DELETE and its record.

## What would reopen this

Shards. If movers lease a store for each shard, that divides a store's files too, and helpers may become needless.
