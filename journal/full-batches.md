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
