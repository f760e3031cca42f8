# A new connection can wait for as long as others keep coming

**Status: fixed.** It was what was left of [a flood's waits](KH5-flood-waits-for-minutes.md).

**Found by** runs that overloaded a cluster on one core, by a model.

**How it showed.** While a flood opened 100 or 150 connections a second, another account's calls on new connections waited up to 11 and 26 s. That ended once the flood
had enough connections to use again. A flood that connects for each call would keep it up.

**Cause.** A process with no idle time makes 50 handshakes a second, the newest first. Before the handshake it knows no account, and can send no refusal.

**Fix.** Addresses take turns, and every third turn of one goes to its oldest connection. A full backlog closes those of the address that has the most.
Connections from the flood's own address, as behind a proxy, still share its queue: they move up, but may wait long or be closed.

**Test.** `tests/drivers/test_server.py`, `test_a_connection_is_greeted_though_newer_ones_keep_coming`, which failed before, and the one after it.
