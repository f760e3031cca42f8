# A listing of spread datasets got 500 during a drain

**Fixed.**

**Found by:** an independent test of upgrades and drains, by a model

**How it showed:** On two cells, `POST /replicas/list` of several datasets got 500 while a drain placed their rules again, in two runs of four.

**Cause:** A reader waits at the gates of its datasets, and a writer took the same gates in another order. PostgreSQL ended the reader. Only writes were repeated after a deadlock.

**Fix:** Any read is repeated after one.

**Cost:** Such a read takes a second longer, in which PostgreSQL finds the deadlock.

**Test:** `test_a_reader_that_loses_a_deadlock_reads_again`, which forces it. It failed without the fix.
