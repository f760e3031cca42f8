# Scheduling transfers

**Status:** the policy here is in use. The bounds on bulk work and floods have since been rescaled: see [What a copy costs the mover](mover-cost.md).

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

These runs were made before the changes in the next two sections.

## A flood of small rules

One account stated 999 rules of 100 files, each for another store, and other accounts' small rules starved. Every one of
those rules is small, so no bound on bulk work applied. `python -m benchmarks.transfers flood` reproduces it. Reading the
code showed four places where the others could wait. They were changed together, so we do not know each one's part.

| Where | What was wrong | Now |
|---|---|---|
| The evaluator's small lane | It took the oldest 100 rows, which could be 10,000 files. | It takes 600 files. Each account's walks are spaced a millisecond a file apart in the queue's order. |
| A source's slots | Lanes were ranked by their account's copies at the destination, where the flood had almost none. | They are ranked at the fuller end, and one account leaves a fifth free. |
| The mover's transactions | Only bulk copies were bounded, and had their own. | Each account is bounded, and one that reaches its bound uses the bulk transactions. |
| The mover's CPU | Each free slot woke all 999 lanes. | It wakes two for each account. |

| | Others' small rules: median, p99 | The flood is OK after | Movers' CPU a copy |
|---|---|---|---|
| Before | 0.48 s, 41 s | 73 s | 1.16 ms |
| After | 0.48 s, 0.76 s | 66 s | 1.01 ms |

The spacing is only an order, so a flood that is alone runs at full speed. But it protects others only while the evaluator
keeps up with the clock: with costly files the flood's turns fell overdue, and others' median was 12 s. So beyond a second's
worth, an account's walks now overflow into the bulk lane, which made that 2 s. Not built: treating an account's work as bulk
once it has a long backlog. A slow store gives the busiest accounts such a backlog, and all their small rules would suffer.

## Bulk work gives way

A fixed bound on bulk copies is wrong on one machine or another: 256 floods a full one, and 32 wastes an idle one. The mover's
own lateness did not help, since the machine is full long before the mover is late. So the mover times the transactions
that begin ordinary copies, and takes the quickest in each quarter of a second, less the quickest that it has seen.

The mix at K = 40 for 30 s, on 14 cores of the shared VM. Other work took 16 to 21 of its 32 cores, and most in the last
run, so the latencies are only a rough guide. The big rule's rate shows what the bound did.

| Bound | The big rule, copies a second | Small rules: median, worst | Look-ups, p99 |
|---|---|---|---|
| 256, fixed | 1,076 | 0.99 s, 7.2 s | 230 ms |
| **32 to 256, by delay, with slots that open gradually** | 343 | 0.66 s, 3.8 s | 149 ms |
| 32, fixed | 383 | 0.95 s, 6.4 s | 316 ms |

- **No sample was first read as no delay.** On a badly overloaded machine no transaction ended within a tick, and the bound rose. The
  age of the oldest open one now counts.
- **The bound on each account first had the same floor of 32,** and sat there for much of that run. The busiest account's small
  rules had a p99 of 3.3 s against 2 s, so the floor is 96 now. That run was not repeated.

## What crawling means

Slow copies prove nothing about a store. The peer may be slow, the files may have become huge, or another mover's copies
may fill the link. A wrong trip is costly, since trials make a slow store slower still. These were rejected on paper:

- **A least rate** condemns a link that was always slow.
- **Slow with two different peers** condemns a destination whose sources are both saturated, which is usual in a storm.
- **Slow pings alone** condemn a distant or sluggish store for ever.

So a store must both fall to a tenth of its own best and be slow to answer a ping, and after ten minutes its new speed is accepted.
The price is that a store whose data path alone has collapsed does not trip. Only source choice avoids it.
We looked at this again and left it. A timed read is as slow on a link that others have filled, and there a trip would cut our
share to one copy's. Such a breaker would also need another sign of recovery than a ping.

The test for this found that the stand-in repeated bytes when its fault switch changed in mid-chunk. The mover had
rejected each such copy, so it showed only as 28 copies too many.

## What an untripped crawl costs

We had assumed that source choice was enough. [`crawl_cost.py`](scheduling/crawl_cost.py) cuts a store from 40 MB/s to 50 kB/s while it
answers at once, and then states a rule on four files of 500 kB each second, 20 in all. With every store well they take 0.5 to 0.6 s.
One run each:

| The rules | Before | Now |
|---|---|---|
| Share their source with a backlog to the crawling store | 0.6 to 0.8 s | Not rerun |
| Share their destination with a backlog from it | 0.5 to 0.7 s | Not rerun |
| Have it as the faster of two sources | The first five were not OK after 150 s; the rest under 1 s | 29 s, four of 5 s, the rest under 1 s |
| The same, with neither link measured yet | The first five were not OK after 150 s; the rest under 1.4 s | 20 s, four of 6 s, the rest under 1.3 s |

So bystanders lose nothing, and new copies soon avoid the store. The harm was to copies that had begun there. A breaker would not
have helped them, since it lets copies in flight go on. They now start again from a source that is known to be much quicker.

The mover cannot tell which end is slow, so a wrong guess must be cheap: a copy changes once, and only while it is under a quarter done.
A copy that is further on stays, which probably explains the 29 and 20 s. So does one whose other links have never been used.
Trying those blindly would restart every long copy. `bandwidth` afterwards used 97 to 99% of each link, and 98% of the two sources.

## The tail on a slow link

With sources of 3 and 12 MB/s for the same files, a backlog used 62 to 84% of the 15. Large files linger in a link's slots
while small ones pass, so the slow link soon owes more than it can carry before the fast one is done.

The first cure was to pass a file to a rival that would finish it and all the rest sooner. It gave 84% and 73%. Guessing
that the slow link was used too little, we stopped judging bulk links by their pace (79%), and then also stopped moving
their files (61%). Both were undone.

The idea was right, but "all the rest" was guessed from the mean size in the next task, which means little with
heavy tails. And the rule held only for bulk lanes, which these backlogs left when medium rules became ordinary work (62%).
With the true bytes left, on every lane, the next two runs gave 95% and 98%. A trace then showed the slow link taking
45 MB in the second before it had been measured. Counting half a second as measured gave 78%. Also holding an unmeasured
link to 4 MiB gave 44, 61, 87, 94 and 96%. Both were undone.

The two good runs were luck. Real runs were too few and too noisy to show that, so `tests/unit/test_unequal_sources.py` drives
the real scheduler and copier on simulated links in simulated time, at a third of a second a backlog. The stand-in reports
progress every second, and real stores every five.

| Simulated: share of the bandwidth used | Backlogs | Reports every second | Every 5 s |
|---|---|---|---|
| As it was | 12 | 62 to 99%, half under 90 | 75 to 99% |
| A better meter | 12 | 67 to 98% | 80 to 99% |
| A better meter, trusted after 0.2 s | 12 | 60 to 99% | 70 to 98% |
| **Choice by bytes owed** | 30 | **95 to 99%** | **91 to 99%** |
| Choice by bytes owed, and a better meter | 30 | 98 to 99% | 83 to 99% |
| The same, trusted after 0.2 s | 30 | 98 to 99% | 96 to 99% |

We first blamed the meter too, since a large file's bytes are unknown until it reports. The better one
([the patch](scheduling/shared-time-meter.patch)) had both rates right after half a second, and cured nothing. Its trace showed
the real fault. Once a file's size was known, it moved to the source whose copies had lately been quickest. On two full links that
is noise, as it depends on how many copies share each. So the slow link first ran nearly dry, and later was handed files by
the fast one while it already owed more than it could carry in time. The check against long tails looked only at the link that a
file came from.

Now a link counts as no quicker than the time that it needs for the bytes it owes. Six real runs gave 94 to 98%. The better
meter adds a few points for much more code on every copy's path, so it was left out. The price of the choice: a small file may go to a sluggish idle source when the
quick one owes many seconds of large files, though it would have slipped past them.

## A store that comes back

After the storm's hang, the store took 35 s to regain 90% of its 2,109 copies a second, against 19 s after it refused. We suspected
the 30 s after which a failed handover is tried again. But a handover fails only if copies outlast 1.5 s, and these are small. By the
code, probation and the gentle restart account for a few seconds.

Movers are balanced by the copies that they make. While a store is out, its load fades and its mover is given other stores. When it
is back, every mover is at its limit, so all show equal loads and nothing moves until a neighbour runs out of work. The storm now prints a
trace, which shows how much that matters: the store made about 300 copies a second beside six busy stores, 800 to 1,500 beside two, and
2,100 to 3,100 alone.

| Option | Result |
|---|---|
| As it was | In the model in `tests/transfers/test_policy.py`, a neighbour stays for good. |
| Count the store at its earlier load once it is back | The same: one neighbour with half the mover is too heavy to move. |
| **Count it double for 30 s** | In the model the neighbour leaves in the first round, after an outage of any length. |
| Keep its load while it is out | Not built: its mover would idle for as long as the outage lasts. |
| Balance by backlog | Not built: a slow store with a long queue would keep a whole mover idle. |

In two full storms it was then back at 90% in 4 s and 3 s after the hang. **That is not a like-for-like gain over 35 s.** In
these runs it had shared its mover before the outage too, so the bar was 1,487 and 854 copies a second. The old bar, 1,898, was
passed within 15 s and 20 s. The slow run had no trace, and no storm was run with the trace and without the change, so its cause is
inferred. Still open: with no outage, stores on movers that are all at their limit get rates that depend on their neighbours and not on their
backlogs.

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

## A flood on the same files

When a flood's rules all name the same 100 files (`flood --datasets 1`), the files gain sources at different moments. So 999
rules became 15,000 tasks, each a flow with up to 32 lanes. On an overloaded machine, others' rules once had a p99 of a minute
or more. That was gone when we measured again, though we did not find out which change or which neighbour made the difference.

We blamed the cost of reading 999 locks and replicas for each change. A profile gave that an eighth of a mover's time, and two
thirds to the scheduler: each tick woke every lane that waited at the account's desk, only to find the desk still full.

| On 8 shared cores | Others' p99 | Movers' CPU a copy |
|---|---|---|
| Before | 3.2 s; 2.0 s | 29 ms; 28 ms |
| A tick wakes 1,000 lanes of a share, in turn | 0.8 s | 9.7 ms |
| Also without two searches that were quadratic in a file's replicas | 2.3 s; 2.1 s | 12 ms; 9.7 ms |

The neighbours' load moved these figures more than the second change did, although its two lines left the top of the profile.
In no run did half of the flood's own rules finish.

A later profile gave 38% of a mover's time to `files.hold`, most of it to counting every lock before and after each change. By then the
rules had become 47,000 tasks of 1.3 files and 150 sources each. We tried two throwaway changes, one run each, to see what a careful fix could gain.

| On 8 shared cores | Movers' CPU a copy | Copies done, of 99,900 |
|---|---|---|
| As it is | 9.3 ms | About a quarter after two minutes |
| Movers frozen until all locks were made, so each rule stayed one task | 7.3 ms | About half after 210 s |
| Judging only the stores that changed, which also left each task one source | 5.8 ms | About half after 210 s |

Neither finishes, so we kept neither. The second would not be safe as tried: whether a replica is spare depends on all of the file's locks. What
remains is reading 2,000 rows for each change, while movers and the evaluator take turns at the same 100 files. To avoid that, a holder would have to see
only part of a file, and the one entrance rests on its seeing the whole. A [safe form of the second](crowds.md#6-a-file-at-hundreds-of-stores) came later.

## The storm on a quick VM

Two runs from before back-pressure and the fencing of the movers' reads. [The manual](figures/transfers.md#the-storm-storm) has the method.

| | Goal | Refusing | Hanging |
|---|---|---|---|
| Copies queued for the store | 400,000 | 592,700; 590,700 | 570,200; 578,928 |
| Its breaker trips after | | 0.1 s; 0.3 s | 4.7 s; 4.7 s |
| Requests that it then gets, a second | a few | 2.6; 4.0 | 0.1; 0.1 |
| Other stores' throughput, of 10,000 to 13,600 copies a second | 95% | 98%; 114% | 117%; 104% |
| Small rules OK, p99 of 100 | 2 s | 0.38 s; 0.41 s | 0.28 s; 0.40 s |
| Its copies a second before | | 310; 468 | 1,487; 854 |
| Back at 90% of that after | 30 s | 3 s; 6 s | 4 s; 3 s |
| Its copies a second, 25 to 30 s after its return | | Out again | 3,034; 2,195 |

A store's rate depends on how many busy stores share its mover, so its earlier rate can be a low bar. After the hang it had
its mover to itself within 20 s in both runs.

Every rule was OK after 319 s and 339 s, which is 9,419 and 8,858 copies a second. The other stores can gain when one stops, as they
get its share of the CPU and of the sources' slots. A copy cost 0.32 to 0.38 ms in the movers, 0.20 to 0.23 ms in the catalogue and
0.50 to 0.59 ms in the stand-ins. On 16 cores that other work had driven to a load of over 100, small rules had a p99 of about 5 s.

## The flood and the links on a busy machine

[The manual](figures/transfers.md) has the methods. On 8 cores that other work shared, three runs of `flood` gave other accounts' rules a p99 of 0.9,
1.0 and 2.2 s, and the flood's own a median of 36, 51 and 71 s. At a load of 44, a 40 MB/s link of `bandwidth` once gave 78%, since the
throttle was no longer the limit.
