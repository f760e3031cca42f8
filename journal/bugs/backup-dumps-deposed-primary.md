# `kestrel backup` dumped a deposed primary, and reported success

**Found by** an independent check of clients' requests against every promise, by a model.

**How it showed.** With the primary's Patroni paused, the catalogue failed over and the old server lived on. A dump lacked a file that had been acknowledged before the command began.

**Cause.** A single piece of work took the first server that called itself primary. The API may do so, since its fence catches a wrong choice. The dump had no fence.

**Fix.** Every single piece of work, such as a dump, a restore or a migration, hears the other servers before it chooses. A dump keeps to one server and first commits the fence there. If no standby confirms it, the dump is still written, since it may be the last that can be had, and the command fails.

**Cost.** A second for each such connection while a server is frozen or cut off. While no standby is there, `kestrel backup` takes 30 s longer and fails.

**Test.** The last two tests of `tests/catalogue/test_standby_away.py`.
