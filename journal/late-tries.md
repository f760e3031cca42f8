# Late tries

**Status:** in use. The gaps that are left are among [the assumptions](../docs/promises.md#what-is-assumed).

## The problem
A client sends a write to an API process that is paused, gives up, repeats it elsewhere, and goes on to its next call.
Then the process wakes. Its write is valid and harmless by itself, but it now undoes what came after. The
[fault test](fault-testing.md) saw removed rules come back that way.

## Which calls it harms
| Late call | Harm | Guard of its own |
|---|---|---|
| Add a rule | A removed rule returns | Its id is kept for good. Rucio's client sends none |
| Erase | It overrides an undo | Likewise |
| Attach, start an upload into a dataset, register | A detached file returns | None |
| Detach | A file that was attached again leaves, and loses its locks | None |
| Set a lifetime, metadata, a quota, a password or a switch | The older value wins. An older lifetime can erase | None |
| Declare a replica bad by name | Its replacement is unlisted, which costs one copy | By URL it names one incarnation |
| Create a collection, remove a rule | None as a rule: names and ids are not reused. But an undo restores rules under their ids | |

## Numbered tries
An id for each kind of call would have been needed on every route. So a client sends `X-Kestrel-Try: CALL/N` instead, and
each write enters the highest number in a row of `tries` before it does anything else. A lower number is refused.

At first merged writes ignored the number, and a late start of an upload put a detached file back. A row for each would
have been one more write for every upload. But a first try replaces no other, so it writes none: its batch looks for
repeats once, after its work. By then whatever it would undo has committed, or waits for its holds. Registrations were
missed too, until a later reading, because they reached the catalogue by a way of their own.

## Clients that cannot number
Rucio's client repeats a call after a broken connection or a 502, 503 or 504, and raises after ten minutes of silence. A
person can also interrupt either client, and then no later try replaces the first.

| Option | Verdict |
|---|---|
| Refuse a body that was seen lately | Attach, detach, attach is legitimate. Not built |
| Refuse a call that has waited too long | Some calls rightly run for longer than any safe limit, and a frozen machine's clock may stand still. Not built |
| Roll back a write whose client has hung up | Chosen |

A client that gives up closes its connection, and the kernel notes that while the process is paused. So each write asks
for its socket's state last, with its locks held. If the client was still there, its next call waits for those locks. The
cost is one system call. Before this, `tests/scenarios/test_late_tries.py` showed an attachment and a lifetime being applied
after their client had gone.

## When the close never arrives
A kernel gives up resending a close after a couple of minutes, so a machine that is frozen for longer never learns of it.
Nor does an API behind a proxy that keeps its side open. With the API paused and the connection left open, the write was applied.

Limiting a call's age had been rejected, rightly. But what marks these calls is that their *process* was away, and the
catalogue's clock shows that whatever the machine's own clock did. Each heartbeat notes that clock. An unnumbered write gets
503 if it finds the last heartbeat over 30 s old, or if it was read before the first second after such a gap was over: calls
that lay in the sockets look new. The cost is one short statement for each transaction that has such a write.

| Option | Verdict |
|---|---|
| Use the lapse of the heartbeat's row, after 3 s | Every failover and overload would refuse writes. Not built |
| Close all connections that are older than the gap | It needs no second of grace, but sets off a storm of handshakes after each long outage. Not built |

The rest cannot be closed, since Rucio's requests carry neither a time nor an id. One that a proxy or the network holds back
looks new when it comes. And a repeat is applied after a first try that had committed, even with another client's write
between the two.
