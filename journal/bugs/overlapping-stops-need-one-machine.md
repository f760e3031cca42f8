# After orderly stops a few seconds apart, one particular machine was needed

**Found by** an independent test of the fixes to failover, by a model.

**How it showed.** Three machines with the catalogue, the API and the daemons were stopped 2.5 to 3 s apart, the primary first, each with a call under way. The first and the last were started, and no write was acknowledged until the second was too. No data was lost.

**Cause.** `Machine.run` calls `prepare_to_stop` before it stops anything, and the services then take seconds to end. The second machine finds all settled while the primary is still stopping its API. It is then promoted, and its etcd member goes before it has named a standby.

The wait was also skipped if the machine was not yet ready, or if etcd gave no answer once, as in the election that the stop before can cause. And it gave up after 15 s, although a standby was about to be named.

**Fix.** The wait, in `launcher/ha/leaving.py`, comes after the services have stopped, whatever ends the supervisor. A machine notes in etcd that it is leaving, and goes once those that noted so earlier neither vote nor are named, and two nodes that run are named.
A note holds until the node's next start. The wait ends early only if fewer than two etcd members answer at their peer ports, or no catalogue has been founded. While two servers run, it lasts up to 60 s.

**Cost.** Machines that are stopped at the same moment now stop in turn, [the third node first](joint-stop-needs-one-machine.md). A stop while no standby can be named takes up to 60 s.

**Test.** `test_any_two_machines_are_enough_after_stops_that_overlap` in `tests/launcher/test_deploy.py`, and `tests/unit/test_stopping_in_turn.py`. The reproducing script showed the bug at its first gap before, and at none of its four after.

**Not chosen.** Only to look later. A member may vote for 2 s after it is asked to stop, and the first machine's failover fits into those.

**What is left.** If no standby is named within the limit, the machine stops all the same and logs that. The next start then needs the last primary.
