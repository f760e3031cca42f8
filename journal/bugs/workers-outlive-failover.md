# A dump or a restore still hung at a failover while its workers ran

**Found by** an independent test of the fixes to backup and restore, by a model.

**How it showed.** With the primary frozen, `kestrel backup` was still waiting after 124 s, and `pg_dump`'s workers were orphans.

**Cause.** Only the leader was killed. Its workers held its pipe open, and the wait for it lasts until that closes.

**Fix.** Its descendants are killed with it.

**Cost.** None.

**Test.** `test_a_program_that_is_given_up_takes_its_workers_along` in `tests/launcher/test_one_primary.py`.

**Tried, or left.** A process group of its own would take the program out of the terminal's and the supervisor's reach. The workers of a command that is killed outright still finish their table.
