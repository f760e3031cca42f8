# Overload: levelling off instead of collapsing

**Status:** skipping held files and slowing the intake are in use. The intake is now behind [one gate](one-gate.md), and the batches' pauses follow [one rule](cheap-transactions.md).

**Problem.** Past its limit the cluster went on accepting uploads and rules while copies all but stopped. On separate machines
K = 120 kept up, and K = 150 made 600 of the 4,594 copies a second that were due ([thousand-stores.md](thousand-stores.md)). To see it on
one machine, the mix now takes `--catalogue-cores`. With two cores at K = 50, eight sessions were waiting for holds at any time, for 49 ms a
call. Each evaluator finished one transaction a second, nearly all of it spent waiting.

There were two faults: convoys on holds, and an intake that nothing slowed.

## Convoys on holds
A batch took its holds in order, and kept the earlier ones while it waited for a later one. Rules on popular datasets bring an
evaluator, a mover and a reaper to the same files, so chains formed, and they grew with the batches.

| Tried | Result |
|---|---|
| Movers and reapers skip a held file twice, then put it in a batch that waits. The evaluator still waits | Waiting fell from 8.2 to 3.6 s a second, but no small rule was OK in time. The evaluator was still the narrow place |
| The evaluator skips too, by putting the files back as a pending row. A file skipped three times is waited for. A late evaluator takes 2,000 files instead of 600 | 94% of small rules in time at K = 50 on two cores. But on one core at K = 40 the convoys were back: a large evaluation held its files for over a second, and three skips passed in a third of that |
| **A file is skipped for three seconds, or until its batch has nothing else. A late evaluator runs up to four transactions of 600** | On one core, the small rules' median fell from 15 to 4.4 s |

Those are single runs on a machine at a load of 30 to 60. Larger evaluations were our wrong guess: they cost less for each file, but a backend
gets one share of a busy server's cores however much it has to do, and holds its files all the while.

We also considered deciding without a hold, and then locking, checking a version and writing in one statement. A hold would then never span
a round trip. But the evaluator must read the rules after it holds the files, so that would have meant a second protocol. It was not built.

A batcher also used to start a second and a third batch once the first had taken 12 ms. That helps when one batch is stuck, and triples the
transactions when all are slow. Writes are now overtaken only after twice their usual time. Reads still are after 12 ms, since they may be
[waiting for a disk](larger-than-memory.md). This was not measured apart.

## Nothing slowed the intake
The hard part is the signal. Copies queue for hours behind a slow link or a dead site, and uploads must not be refused for that.

| Signal | Verdict |
|---|---|
| The length or age of the copy queue | Not built: a dead site would stop data-taking |
| The daemons' transaction times, or their CPU | Not built: a large rule fills a mover by design, and a mass expiry a reaper |
| *Arrears*, as one number for the cluster: small evaluations over a second old, and ordinary copies whose account's desk at a mover is full. Only their growth counts | Worked in the mix. **Failed on 1,000 machines:** one account's 992 rules reached the movers over many seconds, so the arrears grew, and 3,817 uploads of other accounts were refused. We had assumed that a flood arrives at once and then shrinks |
| **Arrears by queue.** The evaluators' slow everyone. A mover's slow the account whose copies they are | Kept |

They travel with the heartbeat, so there is no new statement, and a daemon that is dead slows nobody.

The first controller halved a cap on each account. With accounts drawn by Zipf's law that takes only 8% off the total, and with one account half
of it. It now works out the cap that takes a fifth off what was admitted. In the simulation of `tests/unit/test_throttle.py`, the daemon stays
86 to 91% busy at 1.2 times its capacity, and 98% at twice. The arrears peak at 1.4 and 7 s of work, and at 22 s under four times the capacity.
Easing as fast while the arrears drain as afterwards left a standing queue, and easing by the length of the whole calm overshot.

A refusal is immediate. Holding calls in a fair queue would be gentler, but it keeps connections and memory, and clients repeat a 503 anyway.

## Both together
K = 110 with the catalogue confined, on an idle 32-core machine, each pair in turn. About 3,300 copies a second would be due if nothing were refused.
The benchmark never repeats a call, so a refused dataset also fails its uploads.

| Catalogue's cores | Code | Copies a second | Look-ups' median | Small rules' median |
|---|---|---|---|---|
| 2 | `0c1be93`: neither | 99, 10, 8 | 12, 5.4, 4.1 s | never |
| 2 | `432fe1d`: the second way of skipping, and arrears as one number | 685, 499, 536 | 193, 260, 223 ms | never |
| 3 | `bb95b4f` [without skipping](overload/waiting.patch) | 954, 1,124, 946 | 25, 22, 24 ms | 20, 16, 20 s |
| 3 | `bb95b4f` | 1,555, 1,665, 1,527 | 46, 44, 48 ms | 2.5, 4.2, 8.4 s |

No run broke a promise. Skipping is paid for by the look-ups, since daemons that wait leave the cores to them.

## What is left
- Reads are never slowed, so they can take the catalogue from the daemons. On two cores the cap was near its floor, and the server still full.
- Uploads into a dataset whose rule belongs to another account are not slowed by that account's queue at the movers. Its quota bounds that queue.
- Deletions that fall behind slow nobody.
- The first ten seconds are the worst, probably because some 200 new backends each plan every statement. Rules accepted then may expire unmet.

## On one core
A whole cluster with three stand-ins was pinned to one core of a busy machine, and one account flooded it for 40 s, giving each try 60 s. Every 2 s another account
looked up a dataset, its replicas and its rules, and uploaded two files with a rule. [`one_core.py`](overload/one_core.py) does that. These are single runs, and `kestrel check` passed after each, within 4 s.

| The flood | Code | Its calls | The other account's slowest | All had ended after |
|---|---|---|---|---|
| `starts 100`: 100 calls a second that start 100 uploads | Before | 1,788 answered, none refused, 2,212 with no answer | Look-up: none in 60 s | 101 s |
| | [Crowds are refused](bugs/KH5-flood-waits-for-minutes.md) | 1,119 answered, 2,881 refused; slowest 18 s | Look-up: 11 s at first, then 1 s | 44 s |
| `reads 150`: listings of 400 files' replicas | The same | 3,337 answered, 2,663 refused; slowest 38 s | Look-up: 26 s at first, then under 1 s | 44 s |
| `starts 100`, shared among ten accounts | The same | 1,441 answered, 2,559 refused; slowest 41 s | Look-up: 26 s at first, then 1 s | 50 s |
| `jobs 25`: a dataset, ten uploads and a rule for two copies | Before | All answered; slowest 24 s | Look-up: 15 s. Upload and rule: 280 s | Stopped at about 340 s, with 282 of 1,000 done |
| | Also [checks in turn](bugs/KH5-uploads-wait-behind-flood.md) | All answered, 656 with 503; slowest 13 s | Look-up: 3 s. Upload and rule: 33 s | 298 s, with all 854 that were accepted done |

Those 503s said that the catalogue was not answering, since its fence took over a second. Nothing slows the intake for uploads that wait for their store, so such a backlog takes minutes to end.
