# The API's HTTP server: ours, or granian

**Status:** ours stays, and follows RFC 9110 and 9112. The API on granian is [api-server/on_granian.py](api-server/on_granian.py).

## The problem
A server of our own is ours to get right, and it differed from the RFCs in 20 of 51 cases. With canned answers granian cost the same. So it was to
replace ours, unless it lost over 5% of K or broke a promise.

## The trial
The real API ran on granian 3.0, embedded in the same process and loop, through RSGI, which is its cheapest interface.

| | Ours | Granian |
|---|---|---|
| Writes that committed after their client had hung up, of 60, in three runs (`api-server/hang_ups.py`) | 0, 0, 0 | 12, 3, 2 |
| CPU for a look-up, side by side on one core, two runs (`api-hot-path/saturated.py`) | 177, 229 µs | 231, 270 µs |
| CPU for an upload's call, one run | 348 µs | 351 µs |

**The first row decides.** A write whose client has gone must not commit, since that client may have gone on to calls that it would undo
([late-tries.md](late-tries.md)). The test pauses the API just before the commit, and the client hangs up meanwhile. Ours asks the kernel for the
state of the socket. Granian does not give the socket out. It reports a hang-up from its own thread, which races with ours after a pause.

Granian also has no way to send `102 Processing`, and calls its embedded form experimental. K itself was not compared: the machine was too busy for that.

## What ours had to learn
`tests/drivers/test_server.py` has a case for each. It checks `Host`, the version, the target, transfer codings and expectations, and gives each its own
status. A malformed request now takes its place in the connection's queue, so those before it are answered. The connection then lingers, or the reset
would lose those answers.

Two differences remain on purpose. A client that closes its half of the connection counts as gone, because a hang-up looks the same. And a body that
stalls gets the API's own 400, with its explanation, and not 408.

## What would reopen it
A library server that gives out the socket, or a rule that every write carries the number of its try.
