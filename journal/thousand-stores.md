# A thousand stores, and separate machines

Current figures and hardware are in [docs/performance/scale.md](../docs/performance/scale.md).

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

## Sixty-four calls at once are too few across an ocean
On one machine for the API and daemons, at K = 20, none of the small rules that shared the big rule's store was OK within 5 s
(median 6.1 s). That store was 100 ms away, and took about 700 copies a second. Each copy ends with a check, and 64 calls at once
allow 640 a second. With `max_inbound` at 4,000, the big rule's checks made a long queue in which small rules had no priority.

With 1,000 calls at once, on two machines at twice the K, that median was 1.05 s and all were in time. The number of calls now
follows `max_inbound`, and is unchanged at its default. The runs at K = 40, 80 and 140 had the 1,000 written in.

## What ends K on separate machines
Not fixed. At K = 80 with 8 reapers and 4 evaluators, samples of `pg_stat_activity` had on average 8 reaper and 3.5 evaluator
sessions waiting for holds on files, nearly all for over 50 ms, and no rule became OK. The primary's machine was 88% busy. At K = 140,
with 32 API processes, about 250 sessions were blocked, in chains 6 to 12 deep and for up to 19 s. The waits were for holds on files
(5,668 s in all) and for gates (6,109 s), apparently the accounts' gate in uploads. No deadlock had been logged when the log was read.

A transaction takes its holds in order, and keeps the earlier ones while it waits for a later one. Batches grow under load, so
they overlap more, and each is held across round trips and the standby's flush. That explanation fits the samples.

It is not the whole cause. With one evaluator and two reapers, K = 80 failed just as badly, from the first ten seconds and before
anything was deleted. That evaluator used only 0.24 cores. Its small lane runs one transaction at a time, of at most 100 pending rows,
and many API processes write nearly one row for each upload. So round trips and waits probably bound it. Queued in one order, small
rules then wait behind uploads. This was read from the code, and not tested.

Untried: bounding the small lane by files and not rows, or running several; letting the reaper skip files that are held; taking the accounts' gate only when a quota is nearly used up.
Shards were not built.

## Seven reports of P4 at K = 80
In the five that were printed, the replica was an earlier rule's, whose deletion was about 40 s overdue, and it left the store 0.2
to 0.5 s after the new rule's scheduled moment. [reports-of-p4.md](reports-of-p4.md) follows this up.

## A storm of small rules starves other small rules
999 rules of 100 files from one account cut the mix's copies from over 400 a second to 57, before the failover. Each
of those rules counts as small, so the lanes for bulk work do not hold them back. [The cure](scheduling.md#a-flood-of-small-rules) was tried on one machine only.
The 172 uploads refused for an unknown dataset probably overtook its creation during the failover, as no creation failed.
