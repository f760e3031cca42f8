# The mix on several cells

Cells worked through every route, but had never been under load. The goal: with one core for each catalogue, four cells that take births hold three times the K of one.

All figures are single runs of 15 s with `--quick`, on Python 3.11. "Quiet" ones are from a 32-core AMD EPYC VM that ran nothing else, with `--catalogue-cores 1`.
The others are from a shared machine, so only their counts mean much.

## Births

At first one cell took every birth. We chose births a second as the measure of load. CPU cannot be read through SQL, and a big rule uses whatever is spare,
so by CPU every cell would seem full. Neither alternative was built.

The design spread a dataset at 200 files a second. At K = 40 the busiest gets 160, and a fair share of four cells is 230, so it would have stayed whole and given one cell half as much again.
The limit is 50, and holds only while more than one cell is needed. That is arithmetic: 200 was not run.

**Our first measure was wrong.** It counted the files that had been born. When K = 40 began at once, cell 1 got all 920 uploads a second, and failed nearly all of them.
No second cell was opened for the rest of the run: cells 2 to 4 had no births and half a core idle, and a quarter of all calls failed (quiet). We infer that cell 1 never reported 200 a second. Two things changed:

- API processes say in their heartbeats how many names they are *asked* to make. That does not fall when a cell is swamped.
- A cell's own rate counts the ids drawn, and falls only over minutes. So the mix's bulk load leaves all cells in use when the run begins, which also means that **the mix no longer tries a step from one cell to four.**

## Thin batches

Each API process made its own batches for each cell. A cell with K = 7.5 of a load of 15, under three API processes, ran 53,000 statements in 15 s and used 1.17 cores.
One cell at K = 7.5, under one process, ran 29,000 and used 0.63. The cost of a cell grows with the number of API processes, not with its share of the load.

| Option | |
|---|---|
| Longer pauses | An upload already waits for three or four batches, and has 2 s |
| Forward over HTTPS to another machine | Needs an address for each process. A frozen forwarder hides a client's hang-up, so a call could commit after its caller had gone on |
| **Hand the call to a process of the same machine, with the client's socket** | Chosen. Nothing to configure, and the kernel still tells the one that commits. A cell hears from each machine, not from each process |

Look-ups are not handed over. A lone one costs the catalogue about 0.25 ms, and a front process was measured at 0.37 ms.
So every API process still has a heartbeat, wake-ups and a reader in every cell. With 100 processes that is some 400 connections to each: an estimate, not a run.

Daemons of cells other than 0 paced themselves by their own cell's cores alone, which left out the API's. They now count those too. Claims wait up to 50 ms for company, not 12.
Neither was measured apart.

## Cell 0

Most look-ups are of a name that the process has not seen, so they asked the directory. Cell 0 used 0.84 cores at K = 40, and all of its one at K = 60 (quiet, in the runs that collapsed).
A single name is now first sought where one of its family was found. That flatters a small catalogue, whose few thousand families are soon all known.
With 900 million files only the popular half of the look-ups would gain, and the directory needs cells of its own.

## Reports that were no breaches

- **668 files "missing or damaged",** in a run that ended with 5,299 uploads unfinished. The judge read a store's log and then its files, and an upload that was sealed in between had left its path.
  The run's evidence was not kept, so that cause is inferred. The judge now follows such a move, and reads the file at its new path.
- **2,616 look-ups that listed a replica without a URL,** on the shared machine at a load average of 158. The stand-ins were starved, and the logs show them marked down. A store that is down is not offered to readers.

In that run, renewals of shares also waited 20 ms on average for the rows that the divider had locked. That was left as it is.

## Figures

**The goal was missed.** The last runs, of `8b3b1fde`, showed 1.4 times the K of one cell (24 against 17), and only if the look-ups' condition is set aside, which no run met.

| Step | Five cells, quiet | Births: the busiest cell's share | Failed calls | Cell 0's cores |
|---|---|---|---|---|
| Births by the files born | K = 45, 3 API processes, all full | 71% | 8% | 0.33 |
| The same | K = 75, 5 API processes, twice | 100% | Nearly all | 0.38, 0.40 |
| Pacing, without relaying | K = 40, 8 API processes | 100% | 21% | 0.85 |
| With relaying | The same | 100% | 26% | 0.84 |
| The same | K = 60, 12 API processes | 100% | 23% | 0.99 |
| Births by what is asked, and families | K = 36, 7 API processes | 30% | 6% | 0.70 |
| The same | K = 52, 8 API processes | 29% | 10% | 0.65 |

**Neither relaying's gain nor that of families has been measured by itself.** The pair for relaying had one cell in use, and then nothing is relayed.
On the shared machine, relaying and pacing together took a cell from 53,000 statements to 20,000, and from 415 batches of new uploads to 110.
But the machine was full in the second run, which fills batches by itself, so that is an upper bound.

What limits it now is not the load's balance, nor crossings, but the number of transactions. At K = 24 each cell has K = 6 and a quarter of the big rule's copies,
and still runs 1,200 a second. Look-ups, polls of rules, new rules and the readings of quota all reach it from every API process. Relaying the last three is the next thing to try.
The last runs' VM also waited for its host, by up to 45 CPU seconds a run, and the run at K = 36 did so more than that at 52.

[Full batches](full-batches.md) has what was built next, and [every run since](full-batches.md#every-run).
