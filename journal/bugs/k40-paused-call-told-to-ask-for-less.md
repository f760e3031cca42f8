# A call whose session was only paused is told to ask for less

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** A call that can be large gets 422 `TookTooLong` if its PostgreSQL process was only paused. Clients do not repeat it.

**Cause.** `api/gate/loans.py` [cannot tell a pause from work](paused-backend-called-too-long.md) by the time taken.

**Fix.** A session that runs obeys the server, so the API looks at it from another connection. It was paused if its transaction is half a second past the server's limit, or if it is still there 2 s after its connection was dropped. The call is then tried again.

**Weighed.** A second try for all would run each call that is really too long twice, with its locks. Reading the process's state needs a superuser, which the API must not be.

**Cost.** A 422 comes up to a second later, and such a call is looked at four times a second after its 19th. A pause that ends within the 20 s leaves no trace, so it [still counts](short-pause-counts-against-call.md) as the call's own time.

**Test.** `tests/api/test_stalled_sessions.py`, `test_unless_its_session_was_only_paused`, which pauses a real session. It replaces one that had no server, and so could not tell the cases apart.
