# An unmounted partition of one XRootD made its files lost

**Found by:** an independent test of the connectors, by a model

**How it showed:** With `oss.space`, sound files were unlisted at once and could be written off, and deletions that did nothing
were recorded.

**Cause:** The marker lies on none of the partitions, yet was trusted to speak for all.

**Fix:** **Partly open.** No write-off rests on such a store's "not found" before `verify.patience`. A missing replica is still
unlisted at once, and a sole one shows as lost until its partition is back. A deletion that finds nothing is still recorded, which
leaves a dark file, and a new file on the bare mount point is still accepted.

**Cost:** A write-off at such a store waits a day.

**Test:** `tests/audit/test_write_offs.py`, `test_not_found_at_a_cluster_permits_a_write_off_only_once_it_has_lasted[xrootd]`. The
find's script still shows the unlisting, and is an expected failure.

**Tried and failed:** Giving one XRootD a cluster's patience in everything, and then in all but unlisting. The fault test failed
with both: real losses stayed listed for a day, and a dead upload kept its dataset's rules from being OK. A real fix needs a
marker on each partition.
