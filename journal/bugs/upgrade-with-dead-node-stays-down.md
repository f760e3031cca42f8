# An upgrade from 0.2 with one machine dead left the other two down

**Found by** an independent test of the catalogue's fixes, by a model.

**How it showed.** The former primary waited for the dead machine, though it had been stopped in good order.

**Cause.** Only a seal showed a good stop, and 0.2 wrote none.

**Fix.** While etcd has no note of a node's start, PostgreSQL's own "shut down" stands for the seal.

**Cost.** For that one start, a disk is checked only against etcd's marks, as under 0.2.

**Test.** `tests/launcher/test_returning_disks.py`, `test_two_nodes_that_the_last_release_stopped_need_no_third`. Seen to fail
without the fix. The reproducing script is clean.
