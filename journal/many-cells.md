# Thirty cells

Nothing above five cells had run. The aim was that no cost grows with cells times processes, or with cells squared.

We started 30 cells and 6 API processes on one 32-core machine, and counted with `pg_stat_statements`. The machine was shared and overloaded, so only the idle counts mean anything.
The mix at K = 3 got seven cores there, and missed nearly every condition. Its judge reported 386 look-ups with a replica that had no URL, as in [an earlier starved run](cells-under-load.md#reports-that-were-no-breaches). We did not trace those.

| Idle | Statements a second | Connections | Of those, the API's |
|---|---|---|---|
| Cell 0 | 326 | 165 | 17, and 80 after the load |
| Any other | 120 to 135 | 79 | 19, and about 40 after the load |

**The worst cost was one that we had not listed.** `max_connections` was 1,137, and the 30 servers had 42 GB of shared memory before any daemon ran.
With 2,048 locks for each connection and each prepared transaction, that is 1.2 MB a connection. For 35 cells and 100 API processes the formula gave over 3,000, or half of an 8 GiB node.

## Bulletins

An API process had a heartbeat, a probe and a connection for wake-ups in each cell: 7 statements a second and 3 connections. Each heartbeat also read all the others.

| Option | |
|---|---|
| Beat less often | The same growth, and silence and arrears are noticed later |
| One process of each machine beats for its siblings | Still cells times machines |
| **The steward passes on its own heartbeat in cell 0** | Chosen. An idle API process sends a cell nothing |

A bulletin cannot show that this one process is cut off. So it still probes a cell where its own work is held up.
We count readings without news, not seconds. Otherwise a stall of cell 0 would send every process to every cell at once.

A probe often needs a new connection, which under load takes more than a second. So any commit of the process now counts, and a cell whose bulletins come gets 3 s.

**One mistake.** Reads now give up on a silent cell, so a change to the grid repeated its read, to outlast a failover. Within a call that read fails without ever yielding,
and the loop froze the API process. The fault test found it.

## Connections

A pooler in front of each cell would be one more server to run, and sessions here have prepared statements and settings. It was not tried.
A visitor asks once, when it connects, how full the server is, and that sets how long the connection may idle. So the idle ones are bounded with no count of the processes.

At first every further connection ended after 20 idle seconds. At K = 6 a cell then opened one every 2 s, and each looked up its types twice, at 6 ms a time, and planned all statements again.
They now stay for 5 minutes at a server that has room, and look up types once.

## Cell 0

| Change | By itself |
|---|---|
| The cells' tallies have a running sum | An exchange parses 3 or 5 tallies, not one for each cell. At five cells that gains nothing |
| The scrubber goes by the tallies | No cell reads every other at each step: 600 reads a second at 35 large cells, by arithmetic |
| A share is renewed in one statement, unless its holder divides | 1 round trip for 4 |
| A heartbeat returns the grid's version | 2 statements a second fewer for each process |
| The expirer's ten rare steps poll every 2.5 s while cells are busy | 16 transactions a second fewer in each cell, by arithmetic |

Left as they were: stewards ask for the grid's revision 115 times a second, which took 3 ms of each second. Space reports read all cells from each, but minutes apart.
Founding is quadratic, since each cell that joins tells all the others: 30 were still joining after a minute.
A heartbeat in cell 0 still reads all API processes' rows, as does each bulletin. Whoever divides the shares locks all their rows for two round trips.

## Spread rules

With `--borrowing` at K = 6 on five cells, 2.9% of the transactions crossed. Round trips for a dataset with two parts:

| | Giving it the parts | Stating a rule | Its expiry |
|---|---|---|---|
| Before | 133 | 73 | 68 |
| The work says that parts may follow, and so runs once | 133 | 73 | 59 |
| The home is read once for all parts, and links with placements | 124 | 66 | 52 |

That count's rule was stated in a transaction that crossed anyway, so it does not show the try that the API saves.
The home's announcer now reads the parts without preparing anything in them. That was not measured apart.

Not built: batches of spread rules. With 16 cells and many API machines, a batch would seldom have two.
Nor does a part stir its home only when its own state changes: the home may have seen a state that the part's announcer never did.

## A step from one cell to four

We set the cells' own rates to zero, so that the bulk load left one cell in use, divided the thresholds by five, and began K = 6 at once.
Both runs were starved by other work: the API got under 0.9 cores, where it had needed 1.5. **So the delays that such a step causes are not known.**

Births did spread, to four cells in one run (18% to 32% each) and to three in the other. Neither broke a promise, and both missed most conditions.
No small rule was seen OK in either, though all were at K = 2 with no step. We suspect the polls: each waits until all its rules' gates have been open,
and busy datasets were being given parts. That was not shown.
