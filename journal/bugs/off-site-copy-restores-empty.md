# With the off-site copy put back beside a new cluster's series, the restore gave an empty catalogue

**Found by:** an independent test of the operator's tools, by a model

**How it showed:** It exited 0, and the status was well.

**Cause:** Of two series with one number, only the one that sorted last was looked at.

**Fix:** A series that the cluster neither wrote nor followed on from is reported, and never removed. A restore refuses a tie, and
takes a series' own folder.

**Cost:** The operator names the series.

**Test:** `tests/launcher/test_backup_faults.py`, `test_a_copy_put_beside_a_new_clusters_own_series_is_reported_and_can_be_named`.
It failed without the fix. The reproducing script is clean afterwards.
