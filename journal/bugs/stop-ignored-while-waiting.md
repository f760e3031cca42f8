# `kestrel stop` was ignored by a program that was waiting to start

**Found by** an independent test of failover, by a model, by reading.

**How it showed.** A node that waited for etcd started when that came back, although it had been stopped meanwhile.

**Cause.** The supervisor looked for the hold only before it asked for the command, which may wait.

**Fix.** It looks again afterwards.

**Cost.** None.

**Test.** `tests/launcher/test_stuck_processes.py`, `test_a_program_that_is_stopped_while_its_command_waits_is_not_started`. Seen
to fail without the fix.
