# An unmounted partition of one XRootD made its files lost

**Found by:** an independent test of the connectors, by a model

**How it showed:** With `oss.space`, sound files were unlisted at once and could be written off, and deletions that did nothing
were recorded.

**Cause:** The marker lies on none of the partitions, yet was trusted to speak for all.

**Fix:** **Partly open.** No write-off, recorded deletion or abandoned upload rests on such a store's "not found" before
`verify.patience`. A missing replica is still unlisted and repaired at once, so a sole one shows as lost until its partition is
back. A new file that is written to the bare mount point is still accepted, since the marker shows.

**Cost:** A write-off at such a store waits a day.

**Test:** `tests/audit/test_write_offs.py`, the case `xrootd` of the test of a data server that is away. The find's script still
shows the unlisting, and is an expected failure.

**Tried and failed:** Keeping the replica listed for `verify.patience` too, as at a cluster. The fault test then failed: real
losses stayed listed and unrepaired, against P1 and P6.
