# A new connection can wait for as long as others keep coming

**Status: open.** It is what is left of [a flood's waits](KH5-flood-waits-for-minutes.md).

**Found by** runs that overloaded a cluster on one core, by a model.

**How it showed.** While a flood opened 100 or 150 connections a second, another account's calls on new connections waited up to 11 and 26 s. That ended once the flood
had enough connections to use again. A flood that connects for each call would keep it up.

**Cause.** A process with no idle time makes 50 handshakes a second, the newest first. Before the handshake it knows no account, and can send no refusal.

**Not fixed.** More handshakes bring back the collapse of [impatient clients](../impatient-clients.md). Taking them in order makes everyone wait, and closing those that
have waited would fail Rucio's client. Turns by address would help where the flood has its own. None of these was built. Kestrel's client connects again after 3 s, which makes it the newest.

**Test.** `tests/drivers/test_server.py`, `test_a_connection_is_greeted_though_newer_ones_keep_coming`, is expected to fail.
