# The highest K on a cluster

**Status:** no run of 18 met every condition. The closest was K = 80 on one cell for five minutes, whose look-ups had a p99 of 53 ms, against 50. Sixteen cells took 2.3 times the CPU of one. Both goals are missed.

## The questions that one machine cannot answer
On 32 cores [K = 170 is missed](taking-turns.md), with the stores and the load on the same cores, and five cells fill them at K = 36.
On separate machines only K = 60 had met every condition, for one minute. Lists, waves and [finders](finders.md) had not been timed on 16 cells.

1. What is the highest K that a cluster holds for five minutes, with every condition met and `kestrel check`? The goal is 1,000.
2. What stops it?
3. How much CPU does K = 1 take on 16 cells, against one? The goal is at most 1.4 times.

## The runs
`benchmarks.scale.fleet` ran `b9ddd507` on AMD EPYC VMs of 8 cores, each time on a new catalogue without standbys. A round trip took 1.5 to 2.2 ms, through tunnels that took about a core of each busy machine.
There were 30 stores with 1,000 copies in flight each. Each cell had a machine, and so had cell 0 beside them. A lone cell's daemons had their own, as did those of run 7. An API machine had three API processes and two or three registrars.
Every run is here, in order, and [highest-k/](highest-k) has its output with the settings. A run of under 300 s is below the specification, and also had only 800,000 files under the big rule. Those of 60 s had no `kestrel check`.

| Run | Cells | Machines: all, API | K | Seconds | Look-ups: median, p99, ms | Failed calls | ms for K = 1 | Most time that a VM lost to its host | Missed |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 1 | 9, 2 | 120 | 60 | 39, 84 | 2.2% | 134 | 4% | Uploads, rules, look-ups |
| 2 | 4 | 16, 4 | 150 | 60 | 35, 72 | None | 202 | 7% | Look-ups |
| 3 | 1 | 9, 2 | 100 | 60 | 37, 99 | None | 150 | 17% | Look-ups |
| 4\* | 4 | 16, 4 | 150 | 60 | 32, 72 | None | 215 | 4% | Look-ups |
| 5\* | 1 | 9, 2 | 100 | 60 | 45, 1,820 | 8.4% | 132 | 15% | Most |
| 6\* | 4 | 16, 4 | 150 | 60 | 70, 5,300 | 0.2% | 221 | 31% | Most |
| 7\* | 4 | 23, 8 | 150 | 60 | 31, 361 | 9.5% | 294 | 35% | Most |
| 8 | 1 | 8, 2 | 80 | 300 | 23, 53 | None | 151 | 10% | Look-ups |
| 9 | 4 | 13, 4 | 100 | 300 | 31, 926 | 0.7% | 252 | 13% | Most |
| 10 | 1 | 8, 2 | 70 | 300 | 24, 62 | None | 163 | 11% | Look-ups |
| 11\* | 4 | 16, 6 | 130 | 60 | 30, 90 | 0.01% | 281 | 46% | Uploads, rules, look-ups, deletions |
| 12 | 16 | 25, 4 | 100 | 60 | 33, 77 | None | 347 | 46% | Look-ups |
| 13 | 16 | 34, 8 | 300 | 60 | 50, never | 2.0% | 321 | 16% | Nearly all |
| 14 | 7 | 20, 6 | 200 | 300 | 41, 422 | 0.4% | 275 | 7% | Most |
| 15 | 1 | 7, 2 | 80 | 300 | 20, 42 | 0.4% | 129 | 6% | Uploads, rules, failed calls |
| 16 | 1 | 7, 2 | 65 | 300 | 20, 290 | 0.3% | 153 | 12% | Those, and look-ups |
| 17 | 1 | 7, 2 | 80 | 120 | 19, 34 | 0.13% | 135 | 12% | The busiest account's rules, failed calls |
| 18 | 1 | 7, 2 | 80 | 120 | 26, 94 | None | 138 | 10% | Look-ups |

\* had [changes](#what-was-tried) on some or all API machines. Runs on several cells, and those from 15 on, set `transfer.bulk_window` to between 24 and 64, which slows the big rule. It still added over a tenth, but in run 13.
Two more runs on one cell, at K = 60 and 80, were stopped unjudged, when an API machine of each lost 27 and 18% of a minute to its host. K = 600 and 1,000 were not tried, since 300 collapsed.

`kestrel check` found nothing wherever it ran. **Runs 13 and 14 reported breaches, of one kind:** 303,919 and 55,722 times a look-up offered no URL at a store that the load had not stopped.
In each run all were at the three stores of one stand-in process, which gave no answer in 3 s. In run 13 that began at about second 57, and the process ended later for lack of file descriptors.
In run 14 it began at about second 270, and we infer that the process was full. Our layout had let the fourth or fifth busiest store share it. Use `standin.stores_per_process=1` at such a K.

## What stops it
**First the look-ups' 50 ms, long before any machine is full.** A look-up waits for three things in turn, and each is about a tick or a round trip. These medians are from two unchanged API machines in run 7, which were 40% busy.

| Step | ms |
|---|---|
| Until the next tick, and the way to the client and back, by subtraction | 9 |
| Until the finder's statement begins | 5 |
| That statement, and the way back to the API process | 7 |
| [The note of the read](counting-reads.md), of which its commit is 3.7 | 6 |
| In all | 28 |

On calm machines p99 is nearly twice the median, so several cells have no margin: in run 9 it was 46 to 53 ms in the best ten-second spans. One cell needs no finder, and has 5 to 15 ms to spare.
The limit allows three slow seconds in five minutes, and the hosts mostly took more than that.

**Then one slow machine, which spoils far more than its share.** The cluster should slow down by what it has lost, and does not.

| Run | Machine | Effect |
|---|---|---|
| 5 | The only cell's lost 15% | 66% of uploads were late or failed |
| 7 | One cell's of four lost 35% | 64% of uploads were late or failed, most refused as busy. We infer that its calls filled the lines that all cells share |
| 9 | One API machine of four was starved for some 30 s | 19,438 look-ups got no answer in 10 s. Probes on open connections had a p99 of 319 ms there, so we infer that the load's new connections waited for their handshakes |

Run 9 was in time again some 20 s after its last failed look-up. The overdue repairs of runs 6 and 9 may be the load's own: it stops watching a repair when one look-up fails.

**Refusals, whose cause we did not trace.** Runs 15 to 17 refused uploads as busy in spells, while look-ups were quick. They had one machine for the daemons, where runs 8 and 10 had two and refused nothing.
The busiest account fared worst, so we suppose that the daemons' arrears slowed the API. Run 15 is the one to follow up: no machine lost over 6%, and its lone evaluator was 55% busy.
Runs 17 and 18 had two evaluators. Run 18 refused nothing. Run 17 did, but its daemons' machine lost 12%.

**Then the cells' CPU.** One cell's machine was 76% busy at K = 120, and refused uploads. Run 14 made 99% of its copies at K = 200, with two cells' machines over 80% busy, but uploads were late in most ten-second spans.
Run 13 collapsed in its first ten seconds, before its stand-in failed, and we did not find out why.
In the measured time its API machines were 64 to 78% busy, a registrar 89%, and two cells' machines 80%. Cell 0 and cell 1 each had about four sessions waiting for advisory locks, and registrars found cells short of connections.
[Earlier code kept up at K = 300](sixteen-cells.md), with twice the API machines, 4,000 copies in flight and 500 spare connections, so the two do not compare.

## CPU on 16 cells
**K = 100 took 347 ms for K = 1 on 16 cells, and 150 on one. That is 2.3 times, and the goal of 1.4 is missed.** Each is one run of 60 s, with a starved machine in it.
The 16 cells had two more API machines, and made 14% fewer copies, since their big rule was slower.

| Cores at K = 100 | One cell (run 3) | Four (run 9) | Sixteen (run 12) |
|---|---|---|---|
| PostgreSQL | 4.3 | 8.0 | 13.4 |
| API processes and finders | 3.0 | 6.3 | 7.5 |
| Registrars | 2.7 | 4.1 | 5.3 |
| Daemons | 5.1 | 6.7 | 8.4 |

PostgreSQL is nearly half of the increase. Its transactions grow with the API's processes: four cells at K = 150 made 9,100 a second for four API machines, and over 14,700 for eight, in the starved run 7.
So more API machines cost the cells more, and we do not expect K = 1,000 from adding machines. Writes would first have to be gathered for each cell across machines, as [finders](finders.md) gather reads within one.

## What was tried
Runs 7 and 11 gave each of several versions two API machines, so that all met the same cells and hosts. The figures are the probes' median at each machine, in ms.

| Change | Run 7 | Run 11 | Verdict |
|---|---|---|---|
| None | 28.5, 28.6 | 28.4, 38.5 | |
| The finder answers a list as soon as it is whole, and notes do not rest | 29.2, 29.4 | | No gain |
| That finder, and two notes under way: [a patch](highest-k/fewer-waits.patch) | 28.5, 41.8 | | No gain |
| A tick of 5 ms with several cells: [a patch](highest-k/shorter-tick.patch) | | 26.9, 30.2 | In run 4 it gained 2.6 ms and nothing at p99, for 6% more CPU |
| Both; in run 7 with three notes | 20.1, 22.0 | 23.1, 32.1 | Perhaps 6 ms, with twice the commits for notes |

None is in use. The machines differed by more than the versions did, and no version survives a starved one. Both together are the first thing to time again, on machines that are really there. No test has run with them.

## Wrong guesses
- We expected the look-ups' time to be pauses that could simply be cut. Halving the tick gained a twelfth.
- We gave run 7 twice the API machines, for room. PostgreSQL took 16 cores in place of 9, of which about 3 were the starved cell's excess.
- We trusted `fleet weigh`. Nearly every machine that later lost a third of its time had lost none in it. Some stayed bad, and others went bad for a minute.
- We took a machine from the daemons after run 10, since they seemed to have room. The runs whose look-ups passed then missed on refusals.
- The VMs cost 300 core-hours, and much of it was idle: loading the big rule's files and judging take nearly as long as the run.
