# After an orderly stop of one machine after another, only the last could lead

**Status:** fixed for stops by this version, also if they [overlap](overlapping-stops-need-one-machine.md). A stop by 0.2 is that version's behaviour, and has its step in docs/upgrading.md.

**Found by:** an independent test of failover and upgrades, by a model.

**How it showed:** `kestrel down` on the primary, on its successor, and on the third machine. The first two were started again, and waited for the third. No data was lost.

**Cause:** Each stop is a failover. Patroni left while its machine's etcd member still ran, so the last node had a majority with which to name itself in `/sync`, with no standby.
If the standbys were stopped first, the primary likewise dropped the last one's name.

**Fix:** A catalogue machine stops its etcd member before its Patroni. With the other two up, that changes nothing. With one down, etcd has no majority, so `/sync` keeps both names.
Before that it waits, for a limited time, until `/sync` names two nodes that run, since the stop before may have been a moment ago. To Patroni this is a fault that it must survive anyway.

**Cost:** The second machine's stop takes some seconds longer, while its Patroni tries to reach etcd.

**Test:** `tests/launcher/test_deploy.py`, `test_any_two_machines_are_enough_after_one_was_stopped_after_another`. It failed without the fix. The reproducing script is clean when this version does the stopping.

**What is left:** Version 0.2 stops in its own order. The two that return cannot tell that state from one in which the third acknowledged writes and the disk that confirmed them
stepped back, so we let them wait. The steps for the upgrade say which machine is needed.
