# Clients that give up

**Status:** in use, behind the [one gate](one-gate.md). The API no longer sends session tickets ([api-hot-path.md](api-hot-path.md)).

## The problem
At K = 20, an outage of over 4 s left the API making TLS handshakes for clients that had gone, for as long as the load lasted
([fault-testing.md](fault-testing.md#what-that-found)). `python -m benchmarks.impatience` shows it with one API process, ten
clients and 1,000 calls a second. After an 8 s pause of the catalogue, no call was answered in the 18 s that remained.

That was with OpenSSL 3.0, where a handshake cost the server about 3 ms. With 3.6 it costs 0.4 ms, and the same load only
limped: about 850 answers a second, with 2,400 time-outs. All figures below are single runs with 3.0, on a shared machine whose
load moved between 10 and 30. That alone changed the API's speed twofold, so small differences mean nothing.

Two loops feed each other. In the client, a try's time includes the wait for a pooled connection. Once that queue is 4 s long,
each call gets a connection just before it runs out, and breaks it. In the server, the backlog of 4,096 connections holds only
clients that have gone, and each costs a whole handshake.

## While the catalogue is away
Calls are refused instead of held, so nobody hangs up. That alone cured the case above: all was caught up 4 s after the pause.

- **Refusing new calls is not enough.** Those of the first second fill every client's pool, so they must be answered too.
- **We did not cancel their handlers.** A cancelled COMMIT is the trap that the fence exists for, and a cancelled statement costs
  its connection. The connection gets a new task, and the old handler sees a client that has hung up, which it knows how to treat.
- **A slow call is no sign of an outage**, since it may wait for a lock. So one fence is sent, past the pool's queue.
- **The stock Rucio client must be held.** It tries three times within 1.75 s, but waits 600 s for an answer. It is known by
  `X-Rucio-Script`, since its user agent can be set. `Prefer: wait` does the same for others, such as the mix, which sends nothing twice.

## When the API itself was away
No refusal can be sent then. The API is paused for 8 s:

| Tried | Answers a second afterwards, of 1,000 due |
|---|---|
| Nothing | 0 |
| Newest first, skipping those that have gone, one handshake in a turn of the loop | 400 to 990, and the backlog grew |
| With it, refusing an account for 1 s whenever its clients hang up | About 500. Late hang-ups began the next spell at once |
| The same, with 3 s of service between spells | About 600 |
| [Refusing a share](impatient-clients/refusing_a_share.py) that follows the hang-ups | About 250. The calls that were served broke the few connections that there were |
| **No refusals, but a handshake only after an idle turn, or every 20 ms** | 1,500 to 2,700. Caught up in 8 s |
| The same, oldest first | Caught up in 6 s |
| The same, without yielding | About 150 |

So the earlier guess, that the order was to blame, was wrong: what matters is that established connections come first. We keep
newest first, since the oldest of a long backlog is about to give up, but have no run in which it won. A fixed share of time for
handshakes was not built. It would also cap clients that connect for each call, and once behind they would stay behind.

With a pause of 16 s at 1,300 calls a second, yielding alone stayed at about 270 for the 30 s that were left, and so did refusing
a share for most of them. Refusing an account wholly for 3 s, after three seconds of hang-ups, got out after 26 s: by then over
2,000 a second were answered between spells. The clients' own cores were probably the limit there. We keep it for that case.
It has a price: in the 8 s case it fired once, and catching up took 14 s on a busier machine.

That refusal hit everyone who shared the account. It now goes by token, address and user agent, since the queue that it
empties is one client's. The benchmark's clients share all three, so they count as one, as they did.

## Not done
Sending no session tickets, or offering only X25519, saves a third to a half of a handshake with OpenSSL 3.6. Neither would have
changed the outcome, and both give something up.

## Behind the gate
With OpenSSL 3.6 and the API paused for 8 s at 1,000 calls a second, all was caught up 8 s later (one run, at a load of 60).
So the listener was left as it is.
