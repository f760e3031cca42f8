# With `track_activities` off, no write was acknowledged

**Found by:** an independent test of failover and upgrades, by a model. It came with the fix of [diverged-standby-confirms-commits](diverged-standby-confirms-commits.md).

**How it showed:** After `ALTER SYSTEM SET track_activities = off`, both standbys streamed, and neither was ever named.

**Cause:** A standby's timeline is read from its sender's query. Likewise `replaying.py` reads processes' titles, which `update_process_title = off` blanks. That half was not run.

**Fix:** A node's server gets both settings on its command line, which outweighs `ALTER SYSTEM`.

**Cost:** They cannot be turned off on a replicated catalogue.

**Test:** `tests/launcher/test_failover.py`, `test_alter_system_cannot_hide_what_the_nodes_are_doing`. The reproducing script is clean.
