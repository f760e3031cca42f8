# A thousand stores, and separate machines

**Status:** a record of runs of version 0.1, which have not been repeated. The fixes that it chose are in use.

Current figures and hardware are in [docs/performance/scale.md](figures/scale.md).

## What grew with the square of the stores
The first guess was idle polling. It was wrong: 970 more stores added 2 to 5% of a core. The mix passed too.

The fault showed only when many stores changed at once. Each tripped breaker was a transaction that raised the grid's version.
Every process then loaded all 1,000 stores, for 18 ms of CPU, and a read that crosses a change is tried again. So 250 stores
going down starved look-ups for seconds. Three alternating runs of `benchmarks.scale.stores` on an overloaded machine:

| | Slowest look-up as they go down | As they return | Seconds to settle after the return |
|---|---|---|---|
| As it was | 1,160, 2,117, 1,622 ms | 2,867, 1,660, 2,964 ms | 7.4, 8.0, 7.9 |
| Reloads of 1.3 ms, which keep unchanged stores (`thousand-stores/cheaper-reloads.patch`) | 1,232, 1,499, 1,010 ms | 1,165, 1,316, 1,680 ms | 5.9, 6.2, 4.6 |
| **Verdicts saved together, at most twice a second** | 51, 42, 86 ms | 70, 30, 36 ms | 4.6, 4.4, 4.4 |

Cheap reloads lost because the number of versions, not their price, is what starves a read. A lone verdict is still saved at once.

## A cap on idle connections did not pay
At K = 10 the reaper kept 5,872 files open and took 554 MB. Closing the oldest idle connections beyond 2,000
(`thousand-stores/capped-idle-connections.patch`), in a run side by side, left 2,150 open, but took 635 MB and 15% more CPU. It was dropped.

What paid was age. A burst to a distant store opens a connection for nearly every request, and all were kept for one to two minutes. Now
only a store's newest two are, and the rest go after 5 to 10 s. One pair of runs, with 993 stores at K = 20 and round trips of up to 200 ms:

| | A reaper's open files | Its memory | A mover's | Reapers' CPU | Movers' | Deletions: median, p99 |
|---|---|---|---|---|---|---|
| Before | 12,688 | 913 MB | 3,137 and 264 MB | 1.10 cores | 1.86 | 1.5, 3.6 s |
| **After** | 2,413 | 262 MB | 632 and 123 MB | 1.30 | 2.08 | 1.7, 3.3 s |

The handshakes cost about as much CPU as the cap's did, but the memory comes back, and the machines allowed only 20,000 open files.

## Sixty-four calls at once are too few across an ocean
On one machine for the API and daemons, at K = 20, none of the small rules that shared the big rule's store was OK within 5 s
(median 6.1 s). That store was 100 ms away, and took about 700 copies a second. Each copy ends with a check, and 64 calls at once
allow 640 a second. With `max_inbound` at 4,000, the big rule's checks made a long queue in which small rules had no priority.

With 1,000 calls at once, on two machines at twice the K, that median was 1.05 s and all were in time. The number of calls now
follows `max_inbound`, and is unchanged at its default. The runs at K = 40, 80 and 140 had the 1,000 written in.

## What first ended K on separate machines
[These runs](thousand-stores/runs/earlier) had Python 3.11, and came before the work in [the-mix.md](the-mix.md). At K = 80 with 8 reapers and 4 evaluators, samples of `pg_stat_activity` had on average 8 reaper and 3.5 evaluator
sessions waiting for holds on files, nearly all for over 50 ms, and no rule became OK. The primary's machine was 88% busy. At K = 140,
with 32 API processes, about 250 sessions were blocked, in chains 6 to 12 deep and for up to 19 s. The waits were for holds on files
(5,668 s in all) and for gates (6,109 s), apparently the accounts' gate in uploads. No deadlock had been logged when the log was read.

A transaction takes its holds in order, and keeps the earlier ones while it waits for a later one. Batches grow under load, so
they overlap more, and each is held across round trips and the standby's flush. That explanation fits the samples.

It is not the whole cause. With one evaluator and two reapers, K = 80 failed just as badly, from the first ten seconds and before
anything was deleted. That evaluator used only 0.24 cores. Its small lane runs one transaction at a time, of at most 100 pending rows,
and many API processes write nearly one row for each upload. So round trips and waits probably bound it. Queued in one order, small
rules then wait behind uploads. This was read from the code, and not tested.

## Seven reports of P4 at K = 80
In the five that were printed, the replica was an earlier rule's, whose deletion was about 40 s overdue, and it left the store 0.2
to 0.5 s after the new rule's scheduled moment. [reports-of-p4.md](reports-of-p4.md) follows this up.

## A storm of small rules starves other small rules
999 rules of 100 files from one account cut the mix's copies from over 400 a second to 57, before the failover. Each
of those rules counts as small, so the lanes for bulk work do not hold them back. [The cure](scheduling.md#a-flood-of-small-rules) held on separate machines too: at the same K, small rules' p99 stayed near 3 s as the storm began.
The 172 uploads refused for an unknown dataset probably overtook its creation during the failover, as no creation failed. The
later run had 538.

## The collapse above K = 120
[The later runs](thousand-stores/runs/later) collapsed at K = 110 with 12 API processes and 6 movers, and at K = 150 with 9 and 3. They
kept up at K = 120 with 9 and 3. In both collapses the primary's machine was 87 to 88% busy. On average 13 to 21 sessions waited to
write WAL, against one or two at K = 120, and 14 to 17 for holds, against 6. Uploads and look-ups were still served, so the daemons are
what loses. Once rules expire before their copies are made, the work done for them is wasted.

It is tempting to say that fewer processes cured K = 110, since [transactions are what costs](packed-and-sharded.md). But each run elects
its primary anew, both collapses had one machine, and every run in the table that kept up had another. A short loop took 3.6 ms on the
first and 2.9 ms on the second. So the two causes are not separated.

## Look-ups that stall for 80 ms
In most runs 3 to 6% of look-ups took over 50 ms, even with the primary a third busy. At K = 120 only 0.3% did. A look-up waits for the
standby's flush. The guess was the zeros with which a server fills each new WAL segment, until checkpoints give it old ones to reuse.
Three checkpoints on each server before the run took the p99 from 136 ms (K = 65) to about 90, and did not end it.

In the last run, one standby's receiver spent 4.9% of its samples making segments, and the other none. That is the right share, and would
explain why one run escaped: it depends on which standby is synchronous. It is not proven, since that was not recorded in the other runs.

The proof came from changing `wal_init_zero` on all three servers within one run, at K = 25. The p99 of look-ups, by ten seconds:

| Seconds | `wal_init_zero` | p99, ms |
|---|---|---|
| 0 to 50 | Off, then on while old segments lasted | 31, 28, 30, 30, 31 |
| 50 to 70 | On | 140, 124 |
| 70 to 110 | **Off** | 32, 32, 33, 35 |
| 110 to 150 | On | 129, 117, 136, 116 |
| 150 to 180 | **Off** | 29, 29, 30 |

Blaming the standby alone was wrong: the primary and the standby each spent about 1.4% of the time on it. Filling 16 MB
took 60 to 100 ms on these disks. The same switch at K = 100 showed nothing clear, since overload hid it.

It is now off. The price is that a flush into a new segment also allocates blocks: 0.33 ms instead of 0.15 in a loop on these disks, and only until
the segment is reused. A full disk is then met in the middle of a segment; the tests of full disks and failover pass. A larger `min_wal_size` was not
tried, as it only keeps segments that exist, and the stalls come while the WAL first grows.

## Pinging the stores that are down
With 250 stores down, a profile had the mover in TLS handshakes for a third of its samples: each store was pinged twice a second, on a
new connection, for as long as it was down. Pings that get no answer now share 50 a second. In one pair of runs on an overloaded machine,
the mover's CPU for the outage fell from 32 to 12 s, and the time to settle from 95 to 42 s. The return took 15 s where it took 10.

## An idle cluster
It ran about 150 statements a second, whatever the number of stores, most of them polls that found nothing. Longer polls for good would
slow whatever has no wake-up. So each heartbeat now brings back the number of the latest event, and polls slow to 5 s once that has
stood still for 30 s. Before, 30 stores idled at 6.6% of a core; after, 1,000 idled at 3.9 and 4.7% on the same noisy machine. Those are
not a clean pair: 1,000 stores had been timed before only on Python 3.11, at 10.5%. Heartbeats and failure detection stay as they were.

## A lagging load was reported as broken promises
A rehearsal of `benchmarks.scale.fleet` on a starved machine reported 667 breaches. The load ran 30 s late, and the stores' machines had read
their logs at the scheduled end, before the last rules were even stated. They now wait until every load has ended.

## A thousand machines
[The run](thousand-stores/runs/latest/thousand-machines.txt) needed one try. Beforehand, a rehearsal had found clocks up to 55 ms apart, where the judge
allows 20, so each machine's was set from the load's. Writing the 1,000 folders took 12 s. A store's machine needed 27 MB of programs, and
all were up about 20 s after the last was told to join.

We saw nothing grow with the number of machines but the idle supervisors, at under a thousandth of a core each. What it found was a fault in [back-pressure](overload.md), then a few minutes old. The storm's copies
queued at the movers, which counted as arrears. The storm's account had nothing more to ask for, so the cap fell on everyone else: about 3,900 of their calls were
refused in a minute, beginning before the failover. Runs with 30 stores and no storm could not show it. A mover's arrears now slow only their own
account, and [the same storm](thousand-stores/runs/latest/storm-again.txt) on nine machines had no refusal. There, other accounts' small rules took up to 10 s in the
storm's first ten seconds, against 3 s in an earlier run with a third machine for the daemons. The later of those rules reach into the failover; we did not look further.

Two of the report's figures mislead. The killed machine's "other work" includes the CPU of its dead processes, from before the measured time. And in a
rehearsal, PostgreSQL was far from idle (1.3 cores) half a minute after a load of 4 million files.

## Middling rules waited behind the huge one
Short runs had a big rule of 600,000 files, whose locks were all made early. The first run of full size at K = 35 passed everything but one condition: 3,292
copies were unfinished, the oldest for 265 s. Sorting the ledger by rule showed rules of 400 and 800 files that took 10 to 29 s or expired with no copy, and
datasets of 2,300 files whose deletions took 35 to 60 s. All use the evaluator's bulk lane.

That lane goes in order of turn. A huge rule is cut 200,000 files at a time, and its turns were spaced for 100,000 files a second, about what an idle cluster does.
This evaluator did about a tenth of that. So two seconds after each cut, all the pieces were overdue and went before any newcomer. [Floods](scheduling.md#a-flood-of-small-rules)
had taught the same lesson in the other lane. Turns are now spaced for 1,000 files a second, and each cut continues from the turn of the last. They are only an order,
so a huge rule that is alone is no slower. Of two huge rules, the later now goes first until it has caught up.

| K = 35, one run each | Copies: p99, oldest unfinished | Deletions: p99 | Look-ups: median, p99 |
|---|---|---|---|
| Before | 26 s, 265 s | 56 s | 24, 47 ms |
| **After** | 6.7 s, 2.2 s | 8.6 s | 33, 64 ms |

Look-ups were slower in the second run, as were small rules. It had another primary and ten minutes of other commits, so the cause is not known.
A later run at only K = 25, with the second run's primary, still had a median of 32 ms. Half an hour earlier that primary had given 20 ms, on a catalogue of 250,000 files.
The machines' hosts may have become busier. No pair of runs was made to rule out the code.

## What ends K with back-pressure
[These machines](thousand-stores/runs/latest) were slower than those that kept up at K = 120. As a control, the code from before back-pressure ran on them at K = 100, and collapsed: 761
copies a second, against 2,617 with it. The control also reported two breaches of P4. Both files left the store 0.12 s before their rule was acknowledged, which is
[the second harmless story](reports-of-p4.md).

We expected five machines to beat three at K = 100, because one mover had been at 0.9 cores. They did worse. The primary went from 66 to 81% busy for fewer copies, and
look-up statements in flight went from under 4 to 19. That run also had huge pages reserved, and a change that lets slow batches of reads overlap, so it says nothing about either alone.
The primary's machine was as busy at K = 50 as at K = 100, though not the same machine: smaller batches fill whatever time it has.

## The 32 ms look-up was the machines'
No full run had met every condition, and we suspected the batcher: its pace, or the overlapping of slow reads. But [on other VMs](thousand-stores/runs/shorter-trips)
of the same kind, the same batcher, fence and look-up statement gave a median of 12 ms at K = 40. Their round trips took 0.7 to 1.5 ms, not 2 to 4.

Timers in the API then split the delay, in one run at K = 40 whose pacing changed every ten seconds. For a part of it, the network was slowed. Medians, in ms, at one machine:

| Round trip to the primary | A batch starts every | Batches a second in a process | Waiting for its batch | The statement and its fence | All of it, in the API |
|---|---|---|---|---|---|
| 1.1 | **10 ms, as built** | 101 | 5.0 | 3.0 | 9.2 |
| 1.1 | 8 ms | 125 | 4.0 | 3.0 | 8.3 |
| 1.1 | 5 ms | 195 | 2.8 | 3.0 | 6.8 |
| 5.8 | **12 ms, as built** when batches overlap | 82 | 6.4 | 11.8 | 19.1 |
| 5.8 | 10 ms | 99 | 5.4 | 11.7 | 18.1 |
| 5.8 | 6 ms | 166 | 3.2 | 11.8 | 15.9 |

So a look-up takes about 7 ms and three round trips: to the API, the primary and the standby. None can be spared while reads are fenced. The wait for a
pooled connection, the event loop and the load's own lag were each under 1 ms. A median of 32 ms fits round trips of about 8 ms under load, and the old runs' samples agree: about
four look-up statements waited for the standby at any time at K = 50, against 1.4 here at K = 80. Those machines' loaded round trips were not timed, so each report now begins with the idle one.

Halving the pace buys 2 to 3 ms for twice the statements, on a primary that is what ends K. The pacing stays as it was.

That run also had about ten stalls of 0.1 to 1 s, some of one statement and some of all, which took 1.2% of look-ups over the limit. While we sampled the primary, one API process had
three statements of 0.1 to 0.2 s, and the primary saw no slow one. Later runs on the same primary had few stalls. Their cause is not known.

## What the primary does at K = 120
A minute into the run it had about 9,800 statements a second, in 740 transactions and 1,000 batches of look-ups. The API's sessions took 2.9 of its cores, the evaluators' 1.1 while
they made the big rule's locks, and the movers' 0.6. Of the statements' time that was not spent on locks, writes had about two fifths, and look-ups and the reading of files a seventh each.
The kernel had 43% of PostgreSQL's samples, and the tunnel another 1.3 cores.

Some 350 backends each mapped the buffers page by page: 1.4 GB of page tables, and 55,000 faults a second. With huge pages, and 8 API processes for 12, those were 48 MB and 12,000.
The primary's CPU stayed at 4.8 cores, while the unchanged stand-ins and load took 12 and 20% more than in the run before. That hints at a gain, but the primary was another machine. K = 120 was missed both times.

Rules are still added one or two to a transaction, but those are only an eighth of the transactions. We found no single change that promised more than a tenth, and made none.

At K = 110 only the big rule fell short, with 8% for a tenth. It gives way when ordinary copies' transactions slow down, as it is meant to, so we did not raise its least window.
A run at K = 70 with two machines for the API and daemons was cut off before it was judged.

## Runs on the slower VMs
With round trips of 2 to 4 ms when idle, no full run met every condition. Five runs at K = 25 to 50 missed only on look-ups, with medians of 32 to 35 ms and
p99s of 57 to 80. That curve ended at 2,900 copies a second, and five machines for the API and daemons made fewer than three.
