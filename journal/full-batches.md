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

Single runs of 15 s with `--quick`, on a quiet 32-core VM. The later ones are [below](#every-run).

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

## Every run

Single runs of 15 s on 32-core VMs, by [the manual's command](figures/scale.md#cells), so no K counts. "Four" is `--cells 5`.
"Waits" is how long the VM's cores waited for its host, summed over the whole run. We call a run starved from 30 s. "About" marks a working version near that commit. A blank was not kept.

| Code | Cells, of one core each | K | API processes + registrars | Waits, s | Look-ups' p99, ms | The other conditions |
|---|---|---|---|---|---|---|
| About `73c6b672` | One | 17 | | | 47 | Met |
| | Four | 36 | | | 32 | Met |
| | Four | **48** | | | 31 | Met |
| `e93071af` | One | 22 | | | 59 | Met |
| | One | 28 | | | 58 | Met |
| | Four | 80 | | 71, starved | | 3% of calls failed |
| | Four | 100 | | 99, starved | | Collapsed |
| | Four, `--borrowing` | 66 | | 5 | 102 | 0.4% failed. Cells 68 to 91% busy; about 10% of writes cross |
| Between that and the next | One | 20 | | 67, starved | 103 | Uploads' p99 3.3 s |
| | Four | 60 | | 567 to 714, starved | | Collapsed |
| | Four, `--borrowing` | 44 | | Likewise | | Collapsed |
| | Four, `--sudden` | 48 | | Likewise | | Collapsed |
| | One | **32** | | | 71 | Met |
| | Four | **72** | | 15 | 53 | Met. Cells 51% busy |
| `ceadbf79` | One | 17 | 2 + 1 | 13 | 44 | Met. 84% busy |
| | One | **20** | 2 + 1 | 8 | 34 | Met. 71% busy |
| | Four, `--borrowing` | 44 | 5 + 4 | 62, starved | 120 | Met. 50 to 53% busy; 9 to 10% of writes cross |
| `398b7dbe` | Four | 60 | 6 + 4 | 34, starved | 62 | Met. 47 to 52% busy |
| | Four | 66 | 7 + 4 | 93, starved | 122 | Met. 51 to 56% busy |
| | Four, `--sudden` | 48 | 6 + 4 | 7 | 34 | Met after the warm-up. Uploads' p99 by 10 s from the start: 9.2, 4.7, 1.2 s |
| `23af745e` | One | 26 | 3 + 2 | 5 | 136 | 8.6% failed, mostly refused as busy. 99% busy |
| | Four | 96 | 9 + 4 | 281, starved | Never | Collapsed: 92% failed |
| `381e7d81` | Four | 60 | 6 + 4 | 435, starved | Never | Collapsed: 99.9% failed |

| Code | One cell on all 32 cores | API processes + registrars | Waits, s | Look-ups' p99, ms | The other conditions |
|---|---|---|---|---|---|
| `e93071af` | K = 140 | | 12 | | 3.5% refused for arrears |
| `23af745e` | K = 100 | 9 + 6 | 587, starved | Never | Collapsed: 67% failed |
| `381e7d81` | K = 120 | 9 + 6 | 311, starved | 4,010 | 12% failed, and most conditions missed |
| | K = 80, `--large` | 9 + 6 | 122, starved | 45 | 3% failed. Deletions kept up by 53%, the big rule added 7%, and the oldest copy waited 35 s |

**Three times is not shown.** Best against best, four cells hold 48 / 20 = 2.4 times the K of one by every condition, and 72 / 32 = 2.25 times without the look-ups'.
K = 60 and 66 are three times 20, but they missed the look-ups' limit, which that run met. The limit of four cells was not found, since no run above K = 72 had a quiet host.

Two results are unexplained:

- One cell missed K = 26 with hardly any waits, after it had kept up with 28 and 32. The VM and the commit both differed, and we did not separate them.
- Starvation may only start a collapse. In the last one at K = 60 nearly no call was answered, yet the six API processes used 2.2 cores and the big rule made 2,900 copies a second.
