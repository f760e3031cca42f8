# Under systemd, an upgrade from 0.5 stopped an etcd member for good

**Found by** a model, in a test of 0.6 on real processes.

**How it showed.** The member failed at each start, and the command never returned.

**Cause.** The old supervisor started the new release's module with its own arguments.

**Fix.** A supervisor of 0.5 is restarted with all its processes, once the other two nodes can stand in. Every wait has a limit.

**Cost.** A short stop of each machine. An etcd member that dies between the install and its machine's turn stays down until then.

**Test.** `tests/launcher/test_upgrade_as_shipped.py`.
