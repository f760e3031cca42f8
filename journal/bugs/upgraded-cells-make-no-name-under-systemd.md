# After an upgrade from 0.5 under systemd, several cells made no new name

**Found by** a model, in a test of 0.6 on real processes.

**How it showed.** New names got 503 until somebody restarted a supervisor.

**Cause.** Only a new supervisor vouches for the directory, and the old one was left running.

**Fix.** It is restarted. The command itself vouches while it runs, since the directory may be on a machine whose turn is to come.

**Cost.** After a failover to a machine of 0.5, new names wait for the next `kestrel upgrade`.

**Test.** `tests/launcher/test_upgrade_as_shipped.py`.
