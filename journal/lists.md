# Calls in lists

**Status:** in use.

**Problem.** The API and the registrars, with their PostgreSQL backends, took 104 of the mix's 170 ms of CPU for K = 1. A look-up cost the API 380 µs, against a floor of 37.
No function stood out. Each call ran through 139 of them alone, between other work, on cold caches.

## The prototype

Seven cores of a shared VM, Python 3.11.7, K = 20, runs of 14 s. The figure is the front's ms for K = 1, scaled by the daemons' CPU. About 5% is noise.

| Each on top of the last | Runs | Gain by itself |
|---|---|---|
| Before | 104 | |
| Ticks: all connections are read every 10 ms | 98, 98 | 6 |
| Look-ups in lists | 88, 94 | 7 |
| Starts of uploads in lists | 77, 77 | 14 |
| Finishes in waves | 68, 68 | 9 |
| One API process in place of two | 57, 55 | 12 |

| What failed | Result |
|---|---|
| A native front | A canned call costs 141 µs in the old server, 41 in Python lists and 32 in C. That is 1.5 ms for K = 1 |
| No relay to registrars | 58 and 55 ms against 40 and 44, and look-ups' p99 at 82 and 100 ms |
| A template of the answer for each store | 5.0 µs against 6.4, for a second renderer |
| PostgreSQL renders the answer | 20 µs more for it, and 4 more for Python |
| All calls leave their lists when one is slow | It collapsed at 920 uploads a second. Processes that are sized for lists never catch up on the dearer path |

## What was built differently

The prototype's lists went round the gate. They had a cap and a deadline, and sent whatever exceeded those down the dearer path, so a full registrar left 42% of calls unanswered.
Its transport knew about lists, and a call that was handed back was parsed, charged and lined up a second time.

- **A listed call is a real `Call` with a real `Request`.** It passes the same gate and stands in the same line, so fairness, room, rates, outages and hang-ups are written once.
- **A call that is handed back keeps what it has.** Its connection's task takes it on from the stage that it had reached.
- **Ticks are only a transport.** Lists work on any, and the fuzz test compares the two byte for byte. It found that a TLS close could lose the last answer, and an old fault: a request that offered HTTP/2 seemed to follow itself.
- **Relayed calls use the old messages,** many to a write. So any relayed call can join a list at its registrar.
- **A list begins work, and the route's handler may end it.** `Call.begun` has the future of the call's share of a batch, or of its check. If the outcome is unusual, the handler runs from its start and meets that future in place of a new one. So no error is classified twice, and no transaction is repeated.
- **Finishes go through `Sealer` and the drivers.** The prototype had a second judge, for stand-ins and dCache only. Now the driver's [lists](lists-at-stores.md) carry the `MOVE`, the question for writers and the check, in every WebDAV dialect. Data servers behind a redirector, and S3, are still asked file by file.

## What it gained

The mix at K = 70 on 22 cores of an idle AMD EPYC VM, with `--quick --lifetime 10 --duration 15 --big 300000 --without check`, and the overload benchmark on the other ten.
Three runs each, in turn, of `289152d7` and of ticks with look-ups, starts, finishes and rules in lists. The numbers of processes were the same. The steps were not timed apart. \* marks a starved host.

| | Before | After |
|---|---|---|
| CPU for K = 1, ms | 170\*, 142, 161 | 166\*, 126, 131 |
| Cores of the API | 3.07\*, 3.03, 3.40 | 2.84\*, 2.16, 2.21 |
| Cores of the registrars | 2.27\*, 1.92, 2.15 | 2.04\*, 1.48, 1.55 |
| Look-ups' p99, ms | 582\*, 38, 33 | 448\*, 52, 55 |

**The p99 got worse, and missed its 50 ms.** We infer that the cause is tokens which a process has not yet seen, as some in every hundred are after so short a warm-up. Such a call waited for a tick, for a batch of tokens, and for a batch of look-ups.
The batch of tokens now starts with the tick. On a busy machine that took such calls from 15.6 to 11.9 ms at the median, where others took 10.6 and 8.8. The mix has not been timed since.

Lists at the stores, in one process with real requests, took a finish from 671 to 580 µs when 50 came at once for one store. With 8 it was 1,163 and 1,239, which is within the noise.

| Counted by `tests/api/test_cost_of_calls.py`, for 50 calls at once | Functions a call | Statements for all |
|---|---|---|
| A look-up | 63 | 1 |
| A start | 267 | 10 |
| A finish | 392 | 18 |
| A rule | 350 | 12 |

**What stands in the way.** The prototype's look-up entered 26 functions. About 20 of the rest are the gate's, which is the price of having one. A finish still has a task, and a chain of a dozen coroutines.
A request with `X-Kestrel-Try` is parsed each time. With several cells, a rule's answer reads the quota that is left, and so leaves its list.

## Overload

A line refuses a call as it arrives, from the time that its calls have lately taken. In a model of three times the limit, that still refused 110 to 970 calls late, all in the first seconds:
the estimate assumes that a line of quick calls will widen, and a full server gains nothing by that. Without the assumption, bursts that clear would be refused. So the estimate stays, and a call that waits is refused only if its queue stands still.

`benchmarks.overload --first 28 --times 3 --seconds 12` on two cores, in the runs above that were not starved. "After" has refusals in lists, but not yet the estimate.

| At three times the limit | Before | After |
|---|---|---|
| The limit, K | 23 or less | 28 |
| A refusal took, at the median | 5.4, 6.5 s | 0.09, 0.11 s |
| At the 99th percentile | 6.0, 7.6 s | 0.25, 1.2 s |
| All jobs, of the limit's | 116%, 97% | 116%, 92% |
| Uploads, of the limit's | 59%, 39% | 28%, 19% |

**Uploads fell further.** Look-ups are never refused, and we infer that lists of a thousand made each turn of the loop so long that an upload, which needs dozens of turns, crawled. Prompt refusals also bring more repeats.
The look-ups' line now aims at 40 ms and may narrow to 200. That has had one run, on a shared machine at a load of 55 to 90, where the limit was K = 15.6.
Uploads kept 75%, but look-ups fell to 61% and took 4 s, so all jobs were 65%. A refusal took 0.07 s, with a p99 of 0.21, and delays were normal after 25 s. The two settings have yet to be timed in turn on an idle machine.

With `--cores 3 --lose 1 --times 1` on that machine, a cluster at its limit of K = 9.6 lost a third of its cores, slowed down and refused nothing. Other work had set that limit too, so this proves little.
