# A standby that failed early in each start was never cloned again

**Found by** an independent test of failover, by a model.

**How it showed.** With an empty `postmaster.pid` it failed 35 times in 150 s, and its watchdog said nothing.

**Cause.** Starts were counted by `postmaster.opts`, which PostgreSQL writes late.

**Fix.** The watchdog also counts the looks at which Patroni is starting a server and there is none, or the disk cannot be read.
It clones only on a fresh view of etcd, from a leader with the recorded identifier. An empty `postmaster.pid` is removed, for a
single server too.

**Cost.** None.

**Test.** `tests/launcher/test_broken_standby.py`, the case `early`. Seen to fail without the fix. The reproducing script is clean.
