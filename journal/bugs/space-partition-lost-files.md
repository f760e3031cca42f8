# An unmounted partition of one XRootD made its files lost

**Found by:** an independent test of the connectors, by a model

**How it showed:** With `oss.space`, sound files were unlisted at once and could be written off, and deletions that did nothing
were recorded.

**Cause:** The marker lies on none of the partitions, yet was trusted to speak for all.

**Fix:** The kind `xrootd` gets the patience of a cluster for "not found".

**Cost:** A real loss there is repaired a day later, unless an operator declares it. A new file that is written to the bare mount
point of such a partition is still accepted, since the marker shows.

**Test:** `tests/audit/test_trust.py`, `test_a_replica_on_a_data_server_that_is_away_is_not_lost`. Seen to fail without the fix.
The find's script is clean.
