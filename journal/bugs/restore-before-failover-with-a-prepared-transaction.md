# A restore to a moment just before a failover failed, if a transaction was prepared then

**Found by** the fault test on three cells, with seed 5503. Packing was eager, and had no part in it.

**What happened.** `kestrel restore --to` ended with "requested WAL segment has already been removed", and changed nothing. That took several cells,
a crossing that was prepared at the moment, and a failover later in the same 16 MB of WAL.

**Why.** The archive has that segment only under the new timeline's name, and the replay reads it so. When it stops, PostgreSQL reads each prepared
transaction's record again, from `pg_wal`, under the name of the timeline that it has reached.

**The fix.** `fetching.py` also puts such a segment there under the name of each timeline that ended in it. The run's own backup failed without that, and is restored with it.
The test in `tests/launcher/test_replay_before_failover.py` checks only the names. None stages the failover.
