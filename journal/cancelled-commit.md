# A commit that warns and succeeds, and a migration that freezes

**Status:** in use.

## The cancelled commit

If a commit's wait for the standby is cancelled, PostgreSQL sends a warning and then reports success. We knew, and closed the
connection on that warning. We had guessed that this would fail the call. It does only if the success has not been read yet,
and both usually arrive together: 79 of 80 such writes were acknowledged. The guard had no test, and removing it failed none.

The pool now refuses to return from a connection that was closed. That rests on asyncpg running its listeners before it
wakes the caller, which the test pins down with an event loop that is kept busy.

| How to recognise the warning | Verdict |
|---|---|
| Its words | They are translated |
| Its code | It is the general one, 01000 |
| Any warning at all | The warning that wraparound is near would stop every call, long before the server does |
| Ask the standby's position after each commit | One more round trip for every call |
| The source file that the server names, `syncrep.c` | Chosen. A server that renames it fails the test |

Two of the server's settings also defeated the guard, and each session now sets them: `client_min_messages = error` hides the
warning, and `synchronous_commit = local` does not wait at all.

## The frozen migration

A migration locks the table that every transaction reads first, so freezing `kestrel migrate` stopped the cluster until it woke.
A limit on the whole transaction would also end a migration that is merely long. A limit on idle time would cost its few
seconds, and the server starts that timer only when it is ready for a new query, not halfway through a prepared one.

Instead all missing migrations travel as one message, which the server runs and commits with no word from the client. A frozen
client then costs nothing. The price is that a migration must be plain SQL. One that needs Python between its steps would
reopen this.

A migration that queued for a table made `pg_dump`'s workers give up, since they do not wait for locks. A backup now holds an
advisory lock, for which the migration waits before it asks for any table.
