# No call fails for one failure

**Status:** in use.

**The problem.** In drills of 0.5, two callers that never repeat lost 50 to 145 calls to each failover. With `Prefer: wait=30` three failovers cost one: a write that was committing.

## Holding
0.5 refused calls after 1.5 s, because [held callers hang up and return with handshakes](overload.md). That holds only beyond their timeouts, which are seldom under 10 s.
So calls are held for 8 s more, which covers the slowest failover that was measured for one fault, 6.7 s. The lines stop judging themselves meanwhile, or they would take the wait for an overload.

An API machine that is itself cut off now holds calls that another would answer. So Kestrel's client sends `Prefer: wait=0` when it has several URLs, and the proxy sends a 503 on to another machine.

## A commit in doubt

| Option | Outcome |
|---|---|
| Repeat the call under its try's id | The plan. But Rucio's client and plain HTTP callers have no id, and every route's repeat would have to be right without the client's help |
| Ask `pg_xact_status` at the new primary | Wrong: it gives the ids of lost transactions out again |
| A row for each connection, with the number of its last commit | Chosen. Whoever is in doubt closes the row and reads it. The result of the work is still in memory, so no handler takes part |

It costs one prepared upsert in the message of each of the API's commits, and no round trip. The daemons do not pay it, since they take work up again from its state.

## A dead API process
Only something in front can send the call again. HAProxy replays the same bytes, so its tries cannot be numbered. `X-Kestrel-Call` counts as try 1, which makes the work happen once.
It gives no order, so such a call still passes the check for a process that has slept. Nginx is easier to install, but its free version has no health checks, and cannot tell a frozen machine from a slow call.

The first configuration failed 1,351 of 7,517 calls on a starved machine. HAProxy took its only API for down, cut its calls off without repeating them, and refused the next.
So the repeating is a step of its own before the one that checks, and machines that all seem down still get their calls.

At K = 100 that one failed 82 to 91% of calls, in the warm-up too. HAProxy stops keeping idle connections once a fifth of its descriptors are in use, and a busy API greets only 50 new ones a second, which we take for the cause.
Higher ratios, a longer time to connect, one step for a lone machine and separate connections for look-ups brought it to 3%, measured only together.

HAProxy's log of a starved run then showed look-ups queueing for their 500 connections, and seconds in which it logged nothing. We infer that its threads, one for each core, were spinning on each other's locks.
It also binds a call to the connection that it opens for it, while the load's own pool takes whichever is free first. So the threads and the writes' connections were limited, and the repeats raised to ten.
These are runs of `-k 100 --ha --kill api --kill primary --quick --duration 20` on an idle 32-core VM, old and new in turn. The changes were timed only together, and with [warm standbys](look-ups-in-a-failover.md#measured).

| Threads; connections for look-ups and writes | Failed, of about 330,000 | In the warm-up | Slowest look-up | Uploads' median |
|---|---|---|---|---|
| 32; 500 and any number | 24,676, 6,320, 37,750 | 44,618, 13,199, 37,938 | Over 10 s | 1.6, 1.4, 1.5 s |
| 4; 1,500 and 2,500 | 0, 3, 0 | 16,861, 10,425, 20,263 | 1.4, 3.5, 2.5 s | 4.5, 4.9, 3.7 s |

The second limit was too low for 4,400 writes a second that each take over half a second. So `deploy/haproxy.cfg` has 8 threads and 8,000 connections for writes, which has not been timed.

## A frozen API machine
The client could not tell one from a slow call for 10 s. More frequent `102 Processing` would fail on a busy server, and behind proxies. It now asks `/health` after a second of silence, and leaves only if another URL answers.

## Switching over
`patronictl switchover` paused writes for 3.5 to 4.6 s. Stopping the server and ending the lease at once gave 1.1 to 1.6 s, at a load average of 68 on 32 cores. One run's seconds:

| Step | Took | Since |
|---|---|---|
| Shutdown, after a checkpoint | 0.21 | It is cut short at 0.2 |
| The standby gets the lease | 0.25 | |
| `pre_promote`, mostly Python's start | 0.28 | It runs in Patroni's process |
| Promotion | 0.05 | |
| Naming a standby | 0.24 | |
| Processes notice | 0.26 | They look every 30 ms while there is no primary |

With these it is 0.60 to 0.65 s, but on an idle machine, so their own gain is not known.

Ending the lease without waiting for the shutdown was not built: its last record could reach the third node after the fork, and that would then need a rewind before it confirmed anything.
