# An upgrade waited for an API process that the new release does not start

**Found by** a model, in a test of 0.6 on real processes.

**How it showed.** On eight cores it never returned.

**Cause.** The command went by the old roster, and the new supervisor kept entries that its plan lacked.

**Fix.** The supervisor ends and forgets those. The command waits only for the supervisor to be ready.

**Cost.** None.

**Test.** `tests/launcher/test_upgrade.py`: `test_a_running_cluster_of_0_5_is_upgraded`.
