# Starting and adding cells

**Status:** in use.

## The problem

Adding a cell has many steps: start its servers, restart the others with `max_prepared_transactions`, copy the grid, start daemons, and open it.
Any may be cut short, and in a deployment they happen on different machines. A cell cannot be removed, so a repeat must not add a second one.

## The choice

`kestrel cell add` only writes the plan. A supervisor that finds more cells in its plan takes the same steps as at a start, and each step first asks whether it is done.
We did not build a command that drives the steps itself: it would need a way into every machine, and its own record of progress.

- **Who restarts when.** Each machine asks the three nodes for their running limits, and sorts those that lack them, the primary last. All find the same order, so they need no lock.
- **When births begin.** Listing a cell as open at once was the first version. But cell 0 then stops taking births, and in a deployment the new daemons may be minutes away.
  So an added cell joins with `births` NULL. That differs from closed, so a later start never reopens what an operator has closed.
- **Whether a repeat means the same cell.** "The last cell is not open yet" would be wrong, since the supervisor finishes while the command is dead. The command keeps a note until it has ended.
- **Whether a cell has joined** is asked of that cell. Repeating the join would wait for every other cell, so one that is away would stop all machines from starting.

## Connections

Each cell allows 13 for every API process and own daemon, and 4 for every daemon of another cell. The number of cells is rounded up to a power of two, so 30 cells take four rounds of restarts.
With six cells, random births and eight uploaders, a cell had 54 to 71 connections of its 400. The 4 is a guess with room to spare, and was not tried at full load.
It costs memory, since PostgreSQL sizes its lock table by connections and prepared transactions: each of those six had 959 MB of shared memory, of which 256 MB are buffers.

In that run, on a busy machine, each of five additions took 7 to 11 s. No call failed in 964 uploads with a rule each, and `kestrel check` was clean.

## What failed

Killing the supervisor during a new cell's `initdb` left all three nodes "waiting for leader to bootstrap" until the trial ended, after 280 s. Patroni's claim to found is an empty key in etcd, which outlives it.
A node now drops the claim if it finds its own half-made disk, or if all three nodes have been down since. Tying the claim to a lease was not tried: a founder that was only frozen would go on beside a second one.

That cell also kept the whole cluster from starting. A cell that is still being added is now taken up only once the cluster is ready.
