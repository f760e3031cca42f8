# A database that took no connections ended its daemons

**Found by:** `cells/test_at_once.py`, which closes a cell for a moment while its daemons run.

**How it showed:** Each daemon of that cell ended with `ObjectNotInPrerequisiteStateError`, rather than wait.

**Cause:** Only `Pool.borrow` took a closed database for an outage. Wake-ups have a connection outside the pool.

**Fix:** Opening any connection does.

**Test:** `cells/test_across.py`, `test_a_daemon_outlives_the_closing_of_its_database`, which fails without the fix.
