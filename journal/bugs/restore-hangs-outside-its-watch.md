# A restore still hung at a failover while it compared or migrated

**Found by** an independent test of the fixes to backup and restore, by a model.

**How it showed.** With the primary frozen, it was still waiting after 126 s.

**Cause.** The comparison ran outside [the watch for another primary](restore-hangs-on-lost-primary.md), and the migration closed its connection by asking the server.

**Fix.** The comparison and `kestrel recover` are watched too, and the migration drops its connection.

**Cost.** None.

**Test.** `test_a_failover_ends_the_comparison_too` in `tests/launcher/test_one_primary.py`. Only the reproducing script covers the migration.
