# A test of a closed port also shut a watchdog out of its own server

**Found by** CI, which refused a submission.

**How it showed.** `test_a_primary_whose_port_is_closed_to_and_from_both_others_hands_over` saw no stepping out in 30 s. The next test on that cluster then timed out. On a busy machine it failed in two runs of three.

**Cause.** The test, not the system. It stands in for a firewall by a line in `pg_hba.conf` that refuses every new connection, and then ends those between the primary and the others. The test before it restarts the primary's watchdog. In a failed run's logs, that watchdog reached both standbys, and was refused by its own server 84 ms after the line took effect. With no report of its own server it took that for one that is starting. No firewall between machines does this. The second failure followed because the line was taken out with no reload.

**Fix.** The test awaits all nine connections of the watchdogs before it closes the port, and reloads when it takes the line out. Its limit and its checks are as before.

**Cost.** None.

**Test.** With the primary's watchdog paused for 4 s at its start, the old test fails in the same way, and the new one passes.
