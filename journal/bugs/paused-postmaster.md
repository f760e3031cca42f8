# A paused postmaster shut out every new connection for ever

**Found by** an independent check of a record of clients' requests, by a model.

**How it showed.** The primary stayed, the status had no problem, and an API process that restarted answered only 503.

**Cause.** Everything watched the server over sessions that were already open.

**Fix.** The watchdog, or a single server's supervisor, ends a server whose postmaster is paused at three looks, 2 s apart, while
its children run.

**Cost.** One failover.

**Test.** `tests/launcher/test_stuck_processes.py`,
`test_a_server_is_ended_if_one_of_its_processes_stays_paused_and_not_otherwise`. Seen to fail without the fix. The reproducing script ends by resuming that process, and fails there.
A copy that allows for its being gone is clean.

**Tried and failed.** Not built: counting a new connection that fails as silence. Under overload that would depose a sound
primary.
