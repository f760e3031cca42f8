# One gate, and fair turns

**Status:** in use. `api/gate/admission.py` is the gate, `api/gate/turns.py` the queue, and `api/gate/loans.py` the connections.

## The problem
One account could stop all the others with calls that were inside every limit. Twelve slow searches took the ten connections of a
process for 20 s, although their client had hung up. A long expression for 25,000 DIDs froze it for 58 s. Three hundred readers who
stopped reading took 924 MB. A call that outran its transaction was run again, and then got "the catalogue is away; it is safe to try again".

There were eight guards against overload. All counted calls or refused them, none shared anything out, and a handler had to remember two.

## What was built
Every call passes one gate, which refuses or lets it in. Inside, it takes turns at five scarce things, all through one class of queue.

**The rule of the queue** is that a party gets more only while it holds less than half of what is free. It needs no count of the parties and no
weights. Four greedy parties get 30, 20, 14 and 9 of 90. We considered two others:

| Rule | Why not |
|---|---|
| A fixed share, such as two connections | Four accounts fill the pool, and a lone account cannot use an idle one |
| Rotation alone | It is fair only at the next release, which may be 20 s away |

With that rule alone, an account's three slow searches would stop its own `kestrel status`. So it may have one more for each other route.

**Connections are lent by a context variable** that the pool reads. The other way was to hand each call its own view of the database. About
twenty routes pass the process's database on to listings, and each could have forgotten. The price is that a task which outlives its call must
start in a fresh context, or it is refused as that call's. The examination of a silent store was such a task.

**A statement is stopped by dropping its connection**, never by cancelling it, since a cancelled commit becomes visible without being replicated.
That happens only after 0.25 s, so a storm of hang-ups does not become a storm of new connections.

**A timeout is told from an outage by the clock.** PostgreSQL names its reason only if the time runs out during a statement. So a connection that
is lost near its deadline counts as a timeout if this process has run, and the fence has answered, all the while. A wait of 20 s for a lock then
gets the same 422 as work that is too large.

**A body is weighed by its commas** before it is decoded, since decoding is itself the cost: a million keys took 1.4 s and 135 MB.

**A listing** is known to be long only after its first two pages. If its account has no turn free, those are thrown away, and it starts afresh later.

The detectors of outages, of impatient clients and of arrears are unchanged ([impatient-clients.md](impatient-clients.md), [overload.md](overload.md)),
but only the gate asks them. The listener stays apart, since it acts before there is a call.

## What the calls at the limit showed
`python -m benchmarks.heavy_calls` sends each. Turns alone were not enough, because one call can hold the event loop or outrun its 20 s.

| Call of 25,000 | With turns alone | Cause | After |
|---|---|---|---|
| Datasets | 422 | Two statements for each | 1.0 s |
| Datasets with rules | 422 | With old statistics, the plan for a rule's datasets read every collection, for every rule | 9.9 s |
| Members of a container | 422 | Each row of pending work read past the rows that its own statement had just written | 2.3 s |
| File rules | 503 after 47 s; look-ups waited 3.2 s | Probably those two, and seconds of planning with no statement, for which the catalogue ends a session | 8.1 s |
| Uploads | Look-ups waited 2.1 s | 25,000 signatures in one turn of the loop | 0.1 s |

We thought of cutting such a call into slices within its transaction, and did not: the first slice would take the account's lock, and the later ones
files, which is the wrong order. Long loops use `paced` instead. Nothing forces a new loop to; the benchmark is what finds one.

A wrong turn: remembering tokens by their raw headers was quicker, but the same token with another header was then a stranger. The flood test hung,
and so showed that calls with unknown tokens had never been counted. They now take room under their address.

schemathesis 4.32 sent 17,731 calls to 188 routes, as an administrator, with real names mixed in and the API's outgoing connections cut. It found
one 500, in the dashboard's list of datasets, which a new column had broken.

## Many slow accounts
Turns are fair only at a release. Enough accounts with slow calls took all seven connections, and one item that waited for a lock took its batch to a 503.
`python -m benchmarks.slow_neighbours` gives a bystander's worst call, in one run each on a busy VM:

| Beside ten slow calls from each of | Before | Slow work gives way | Also for calls that were already queued |
|---|---|---|---|
| 12 accounts, unmerged | 39.9 s | 2.5 s, and a median of 2.2 | 0.8 s, and a median of 0.01 |
| 4 accounts, merged | 503 after 40 s | 2.4 s | 2.3 s |
| 12 accounts, merged | 503 after 40 s | 5.2 s | 3.1 s |

**Slow work gives way.** Nobody knows beforehand which call is slow, but any may be run again until it commits. So only five loans may outlast a beat for certain. A sixth
is recalled if an account with no connection is waiting, and begins again behind the five. Nothing is recalled while nobody starves or the fence is slow, so overload does not become a storm of
connections. More connections for newcomers would have been simpler, but only move the number of accounts that it takes.

**A batch has 2 s.** Halving it, as after an error, would cost 2 s and a connection at each of up to nine levels. So every item goes alone, in its account's turn, and
that account stays out of the batches until its item ends. We did not try less than 2 s: a catalogue that is merely busy would lose its batches when it needs them most.

## What is left
- Slow work has five connections. While those are taken, a call that needs over a quarter of a second may wait 20 s for one.
- Each account that turns slow costs the others about 0.15 s once, so dozens at the same moment would cost seconds.
- An item that waits for a lock costs its batch 2 s, and the next ones that it got into.
- Turns are for each process, so an account has its share in each.
