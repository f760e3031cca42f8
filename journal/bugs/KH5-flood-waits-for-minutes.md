# Past its limit the API left calls unanswered for a minute, other accounts' too

**Found by** runs that overloaded a cluster on one core, by a model. It is part of KH4 to KH7. [The runs](../overload.md#on-one-core) have the figures.

**How it showed.** One account started uploads five times as fast as they could be done, for 40 s. Over half of its calls had no answer in 60 s, and none
was refused. Another account's look-ups waited for 60 s too.

**Cause.** Two things. The gate's room bounds memory, and holds minutes of work, so a call waited for its turn without limit. Each waiting call kept its connection, so
the flood needed a new one for every call. And the listener made one handshake in a turn of the loop, however long that was, so a busy process fell short of the 50 a second that the manual states.

**Fix.** A call that arrives behind 50 of its own account and route waits 3 s for a turn, and then gets 503, which frees its connection for the next. The listener makes up for a long turn.

**Cost.** An account with over 50 calls at once on one route must repeat some, where they used to wait. Kestrel's client does that for a minute. Rucio's client, and a call with
`Prefer: wait`, still wait without limit. The first 50 do too, so very heavy calls can still take long.

**Test.** `tests/api/test_heavy_calls.py`, `test_calls_behind_a_crowd_of_their_own_kind_are_refused_rather_than_left_waiting`, and `tests/drivers/test_server.py`,
`test_a_loop_whose_turns_are_long_makes_up_the_greetings_that_it_owes`. Seen to fail without the fix. The two changes were not run apart on a cluster.

**Not taken.** A limit on every wait would fail a few large calls that queue behind each other. Answering in a slow handler's place, as in an outage, would throw away shared
transactions that are nearly done.

**What is left:** [new connections](KH5-new-connections-wait-behind-flood.md).
