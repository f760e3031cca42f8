# An upgrade from 0.5 closed the port of the API's machine

**Found by** a model, in a test of 0.6 on real processes.

**How it showed.** Connections were refused for some seconds.

**Cause.** Only the machine that runs the command keeps its port open, and the manual began with the catalogue's.

**Fix.** The upgrade begins on a machine of the API, which also keeps its port open while its supervisor is restarted. Further API machines of 0.5 still close theirs for some seconds, and the manual says so. From 0.6 on no process is ended.

**Cost.** None.

**Test.** `tests/launcher/test_upgrade.py`: `test_a_running_cluster_of_0_5_is_upgraded` probes the port.
