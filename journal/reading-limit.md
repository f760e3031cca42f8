# An adaptive limit for readings

**Status:** in use.

## The problem
A large witness is read by a copy within its store. Those copies had a tenth of the store's slots, which is 20, and queued behind a lock that passed on one slot in each turn of the loop.
A file of 333 MB takes 3 to 4 s, so a store could witness under six deletions a second. On [the model of a real grid](real-grid-model.md), 80% of deletions were done at K = 1.

## Options

| Option | Outcome |
|---|---|
| A larger fixed share of the slots | Not taken. K = 1.5 needs 46 at the busiest store on average, and they come in bursts. The movers would lose them even while nothing is deleted |
| Borrow the movers' idle slots | Not taken, for [the earlier reason](rotten-witness.md#slots-for-copies-within-a-store): every mover would have to confirm |
| The movers' `Window`, which doubles while throughput grows | Not built. It judges an epoch by its bytes a second, and deletions come in bursts with idle time between |
| Grow while each stream keeps its speed | Taken |

A reading's seconds a byte are compared with the best running mean for files of its size, to a power of two. One mean for all sizes would take a run of small files for a jam, since their time is round trips.
Under twice the best, each reading that ends while others wait adds a slot. Over three times, it takes a quarter of one, and a timeout takes one. At the least limit, 8, the best is learnt anew, so a store that is slow for other reasons gets its streams back.

Those factors are now [1.5 and 2](busy-disks.md).

Each process adapts by itself. The sum is held to the store's limit by the shares that cells already use for copies, which divide by need. So the table of loans, which divided equally, is gone.

## What it costs
A store can have as many copies within it as it has copies in flight, where both were within one limit. Its disks are then shared with transfers until a reading takes three times as long.

## A reading from before the deletion
On the model, up to 0.3% of witnesses were read just before their deletion fell due. A reading was dated by its commit, so one that began before the deletion was queued, and was recorded after it, counted.
It is now dated by its beginning. One of over 90 s is dated 90 s before its end, or it would be too old by the time that the reaper came back. Two dates for each replica would close that too, at 8 bytes each.
