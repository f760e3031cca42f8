# Full batches: registrars and pooled reads

Four cells held 1.4 times the K of one, and on one cell the look-ups' p99 ended K with a third of the cores idle.

## How we knew

We booked each backend's CPU (`/proc/PID/schedstat`) to the work that had borrowed its connection. This is K = 12 on four cells beside cell 0, with four API processes, on a crowded VM.

| Work | A second | Statements | CPU each | Share of PostgreSQL's CPU |
|---|---|---|---|---|
| Batches of look-ups | 694 | 1 | 0.57 ms | 19% |
| New rules | 40 | 11 | 6.3 ms | 12% |
| Questions to the directory | 200 | 1 | 0.56 ms | 6% |
| Polls of rules | 27 | 5 | 2.9 ms | 4% |
| Readings of quota | 59 | 3 | 0.9 ms | 3% |

With cold caches a statement costs about half a millisecond, almost whatever it carries. A batch of look-ups had 1.7 names.
So a cell's cost is its number of statements, and that grew with the number of API processes.

## Options

| Option | |
|---|---|
| A process at each cell that merges the reads of all machines | Not built. It needs a port, a certificate and a secret. With 30 cells an API process still sends one message for each look-up, now to Python in place of PostgreSQL |
| One reading process on each machine | Not built. By our estimate it fills one core at 30 cells, so there would be several, which divide the cells: the next row, with one more role |
| **The API processes of a machine divide the cells** | Chosen. Reads change nothing, so whatever goes wrong, the asker just reads for itself |
| Relay whole look-ups, as uploads are | Not built. A poll names rules of many cells, and a call would be parsed twice |

A pooled read passes through two loops, and a look-up without a hint through three. A batch of uploads holds a loop for tens of milliseconds.
So the writes had to leave those loops. They were relayed already, and now go to *registrars*, which have no port. That gives look-ups processes of their own
with no second URL and no proxy, for one cell too. The price: a load of reads alone has a quarter fewer processes than before.

## What each part gains

Single runs of 15 s with `--quick`, on a quiet 32-core VM. [The manual](../docs/performance/scale.md#cells) has the repeated ones.

| One cell at K = 100 | Look-ups' p99 | Cores: API and registrars | PostgreSQL | CPU for K = 1 |
|---|---|---|---|---|
| 11 API processes | 52 ms | 7.7 | 4.1 | 170 ms |
| 11, and 7 registrars | 26 ms | 5.9 + 4.0 | 3.9 | 191 ms |
| 7, and 6 registrars | 26 ms | 4.9 + 3.8 | 3.5 | 174 ms |

So registrars halve the slowest look-ups, and save no CPU: relaying costs what the fuller batches gain. Each further API process costs a quarter of a core, whatever it does.
That is why the default of 12 on 32 cores became 9 and 6.

Pooling was not timed without registrars. With both, four cells of one core each held K = 48 by every condition, with look-ups' p99 at 31 ms, and were 47% busy.
Before, they were 70% busy at K = 24 and missed that limit. From K = 36 to 48 their CPU did not rise at all: only the batches grew.

## Where it ends

With 36 cells and API machines of 8 cores, a machine has 70 look-ups a second for each cell, so a batch again has one or two. We profiled that case on one machine.
A look-up then costs the API three to four times as much as with one cell: about a third for HTTP and the route, a third for its two batches, and a quarter for the hops. No function has over 5%.

| Idea | |
|---|---|
| Do not pool where batches would be thin | Not built. By those shares it saves the API a tenth, costs PostgreSQL more, and multiplies the connections |
| Pickle plain tuples | Not built: 5% |
| Half the pause before the directory | Built, and not timed by itself |

That cost has a ceiling, a batch of one, and API machines can be added. Larger ones fill their batches better.
