# How a route reaches its cells

## The problem

About 200 routes knew one database. Three things in them silently assumed that: the clock by which a moment is shown, the row on which
the tries of one call meet, and the room at the gate, which a slow database may fill. None of this was timed. The choices are by reasoning.

## Naming the cell

| Option | Verdict |
|---|---|
| Each route declares a kind, and the dispatcher picks the cell | Not built. Many routes name several things, and learn their cells only half-way |
| `call.at(cell)` gives a view of the call | Not built. Admission and tries write to the call, so each view would have to pass writes on |
| **`at=cell` on `read`, `write` and `shared`** | Built. The price is that a forgotten `at` means cell 0 |

Against that price, each module of routes refused several cells until it had been gone through, and tests scatter births, so that a forgotten `at` fails two times in three.

## Moments

Each cell's clock leaves out its own outages, so they drift apart. Keeping them level was rejected: a cell that was down for an hour
would lose an hour of its undo windows. Converting in each handler is a guard that is easily forgotten, and a current cell in a context variable fails as soon as an answer merges two.

So a connection to another cell decodes each `timestamptz` with a time zone of no offset that is named after the cell. Adding a duration keeps it,
and the one place that shows moments picks the timeline by it. A process's own cell keeps asyncpg's codec, so one cell pays nothing.
Times that are packed into a file's row, or that pass through JSON, are not marked. Tests set the cells' clocks hours or weeks apart for those.

## Tries

A try that was refused must shut out earlier ones, or a paused process could do the call later. With cells, a refusal such as "no such dataset"
has no cell, and the earlier try could yet act in any. Entering every repeated call in every cell is exact, but a failover makes most calls repeats, and one silent
cell would then stop them all. So only a call that was refused, whole or in part, before its cell was known goes to all cells.

A repeat that finds its work done may find it only in the leading cell, with the rest still prepared. A crossing is therefore also filed under its call, and the repeat finishes it.

## A silent cell

Its calls would each wait 30 s, and fill the room. Each process commits in each cell twice a second, and refuses calls for one that has not answered for a second.
The stock client gives up within 2 s of a refusal, which is less than a failover, so it waits, in a tenth of the room.
A batch in which one item needs the silent cell is broken up, and each call goes alone.
