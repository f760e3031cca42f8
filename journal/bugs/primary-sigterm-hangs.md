# A plain `kill` left the primary refusing new connections for ever

**Found by** an independent check of clients' records, by a model.

**How it showed.** Old connections worked, so the status listed no problem, and each process that restarted got 503.

**Cause.** SIGTERM begins a shutdown that waits for all sessions, and everything watched the server over sessions that were open.

**Fix.** The watchdog, or a single server's supervisor, sends SIGINT to a server whose `postmaster.pid` says `stopping`.

**Cost.** None.

**Test.** `tests/launcher/test_stuck_processes.py`, `test_a_node_that_is_sent_sigterm_does_not_stay_half_open`. Seen to fail
without the fix. The next test but one covers a single server. The reproducing script is clean.
