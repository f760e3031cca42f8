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
- **Finishes go through `Sealer` and the drivers.** The prototype had a second judge, for stand-ins and dCache only.

## Overload

A line refuses a call as it arrives, from the time that its calls have lately taken. In a model of three times the limit, that still refused 110 to 970 calls late, all in the first seconds:
the estimate assumes that a line of quick calls will widen, and a full server gains nothing by that. Without the assumption, bursts that clear would be refused. So the estimate stays, and a call that waits is refused only if its queue stands still.
