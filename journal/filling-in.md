# Work that fills in while the cluster serves

## The problem

All missing migrations make one transaction, and every call waits for it. Packing 900 million files' metadata takes two days at the measured rate, and an index of their names takes hours.
Version 0.6 already had one hand-made walk, with a table of its own, no place in the status, and no way to build an index. Four more were about to be written.

## The choice

A migration leaves a row in `fills`, and each cell's expirer works them off in order. Those that deletion waits for [go first](bugs/deletion-waits-behind-fills.md), so they may need no other.

| Part | Why |
|---|---|
| The row is the only state | It goes with backups, standbys and restores, so none of those knows of fills |
| The grid lists the rows | Each transaction checks the grid's version anyway. So "is it done?" costs no statement, and a stale answer is always the careful one |
| The mechanism cuts the pages | A backfill is one function of a range of keys, and its place commits with its work |
| A table under 8 MB gets its index at once, and an empty one leaves no backfill | New clusters and tests never see a half-made schema, and the schema's test needs no exception |
| A build gives way to whatever would queue writers behind it | A migration waits 2 s for a table, and would otherwise fail for hours |

## What else was weighed

None of these was built.

| Option | Why not |
|---|---|
| Pausing deletion with `deletion.paused` | It is the operator's switch, in all cells. A resume would lift the protection, and the fill's end would lift the operator's pause |
| Fills side by side | An index often needs the backfill before it, and two at once double what callers feel |
| The launcher builds indexes | A cluster of containers has no launcher after its migration |

## What it costs

An index that is built concurrently holds back vacuum, and begins again after a failover. Whoever waits for older transactions, such as a store's removal, passes over it, since it decides nothing.
A backfill that keeps failing holds up those behind it, and shows as a failing loop.
