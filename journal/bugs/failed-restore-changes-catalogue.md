# A restore said "nothing was changed", and had replaced the catalogue

**Found by:** an independent test of the operator's tools, by a model

**How it showed:** With `--to` in a new cluster, the second of two restores failed, and the cluster served the mistake.

**Cause:** The latest moment was swapped in first, to have something to compare with.

**Fix:** The chosen moment is replayed first. The latest is loaded beside it and never served. One transaction renames all three
databases.

**Cost:** Room for both dumps at once.

**Test:** `tests/launcher/test_backup_faults.py`, `test_a_restore_that_cannot_reach_its_moment_changes_nothing_in_a_new_cluster`.
It failed without the fix. The reproducing script is clean afterwards.
