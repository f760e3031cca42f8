# Scheduling transfers

## The problem

Rucio made a 10-file rule wait up to 346 s behind a 30,000-file one. Our first mover claimed tasks by urgency and age
and drew a source at random. In the daily mix it kept drawing the hung store although a healthy one had the file, and
16% of small rules never reached OK. The scheduler has to be fair, has to skip what cannot run, and has to cost little
at thousands of copies a second in tasks of one file.

## Four policies on the same traffic

`python -m benchmarks.transfers contention`: three sources and one destination with 60 slots and 30 ms a request, which
is the bottleneck. A giant rule of 30,000 files is running. Two 1,000-file rules arrive, one from the giant's account.
A third account states 100 rules of 100 files within a second. Small rules arrive four a second, half of them from the
giant's account. The losers are in [scheduling/sitecustomize.py](scheduling/sitecustomize.py).

All four ran side by side on a shared 32-core AMD EPYC VM at a load of 40 to 65, and moved 356 to 379 copies a second.
Times are seconds until OK.

| Policy | Small rules, other account: median, p99 | Small, giant's account | Medium: other, giant's | Flood: median | Giant in the flood, copies/s |
|---|---|---|---|---|---|
| Oldest rule first | 72, 83 | 72, 83 | 84, 71 | 75 | 361 |
| Small before bulk, then oldest | 14, 26 | 14, 25 | 87, 95 | **14** | 0 |
| All rules in turn | 3.0, 46 | 3.1, 44 | 31, 28 | 52 | 123 |
| Lanes, then accounts, then rules (chosen) | **0.38, 3.1** | **0.41, 3.8** | **22, 21** | 46 | 70 |

An earlier run of the three losers gave the same order, with times within 30%. With less load on the machine (535
copies a second), the chosen policy gave small rules a median of 0.23 s and a p99 of 1.3 to 1.7 s in four runs.

Small-first, which the first mover had, lets one account's flood stop the giant and the medium rules entirely, and
everybody else's small rules queue behind the flood. Taking turns by rule gives the flood a hundred shares.

The chosen policy has two costs. The flood's own rules advance together and all finish late: a median of 46 s against
14 s. And bulk lanes leave a fifth of the slots free.

## Where the queue lives

Not built: claiming in SQL by hopping over accounts and rules. Each poll would cost as much as there are waiting rules,
and a hung store collects thousands. Each claim would also rewrite a row and its index entries.

Instead a lease on the destination is the claim, and the mover keeps a small record of each task in memory. A copy task
is inserted and deleted, and updated only when part of it fails. New tasks are found by the id of the transaction that
wrote them, compared with the previous poll's snapshot. A watermark on task ids would miss transactions that commit out
of order.

A task records the stores that had its files. So a rule's copies from a hung source are one flow, which waits as a whole
and is never read. The record can go stale, so waiting flows have one task looked at now and then, and more if it changed.

The price is memory in proportion to the queued tasks, and a cache that can be wrong. Reading the code showed one such
case: after a restore under a running mover, a remembered task could name more files than the mover knew. The mover now
drops everything when the restore's time changes.

## What went wrong on the way

- **Fair queues on each link are not fair at the store.** A giant rule with three sources had a share on each link, and
  a 1,000-file rule with one source took 27 s. Dividing an account's weight among its links, and a rule's among its
  parts, gave 16 s for another account and 10 s for the giant's own. The flood was cut from 150 rules to 100 in the same
  step, so not all of that gain is the change's. The share is still only approximately equal.
- **The first comparison of policies showed no difference**, because the patch was on a relative path and never loaded.
  Those are the four runs of the chosen policy quoted above.
- **A slow link holds the tail, and this is not solved.** With sources of 3 and 12 MB/s, a backlog used 75% of the 15. We took the cause to be
  the slow link's copies in flight at the end, and made a link pass a file to a rival that would finish all the rest
  first. That did not cure it: 84% and 73%. Guessing next that the slow link was used too little, we stopped judging bulk
  links by their pace (79%), and then also stopped moving their files to the faster link (61%). Both were undone. The
  last result points back at the tail. Each is one run on a loaded machine. Untried: copying the last files again on the
  fast link, and sending the largest first.
- **A giant rule took every spare cycle**, and look-ups suffered. Bulk copies now have their own transactions, and a
  bounded number may wait for the catalogue.
- **A mover lost its leases while starting thousands of copies at once**, as its heartbeat came late. The bound on bulk
  copies now shrinks when the event loop runs late.
- **A store with a thousand long copies was declared down** when it missed two pings, because only finished copies
  counted as signs of life. Progress reports count now.
- **Several processes watched a flapping store**, each with its own probation, and the least patient reset the breaker.
  Now its mover decides, and the others step in only after longer than any probation.
- **A breaker for reading tripped just before the store was found to be down**, which made every process load the grid
  twice. The store is now pinged first.

## Not done

A store that crawls does not trip a breaker. Trials alone would make it slower still, and windows and source choice
already keep it from holding up others.

When the movers are the bottleneck, destinations get equal rates, whatever their backlogs. In the storm, the store with
a fifth of the rule got 226 of about 5,200 copies a second, and finished last. Weighting by backlog should shorten that.
