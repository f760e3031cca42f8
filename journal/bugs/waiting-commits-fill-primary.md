# Commits that waited for a standby used up the connections

**Found by** an independent test of failover, by a model, as a lead.

**How it showed.** With no standby, an idle cluster had used all ordinary connections after 150 s. A returning node needs some for
its rewind.

**Cause.** A backend that waits for a standby keeps no time limit, and does not notice that its client has left.

**Fix.** The watchdog ends those of the API and the daemons that have waited for 30 s. The fence keeps their writes from being
told before a standby has them.

**Cost.** None.

**Test.** `tests/launcher/test_stuck_processes.py`, `test_commits_that_were_given_up_do_not_keep_their_connections`. It shows that
they stay until they are ended. There was no script, and a whole cluster was not left without standbys for that long again.
