# An old cluster could delete at a store that awaited its marker in the backup

**Found by** an independent test by a model, with two running clusters over the same folders.

**How it showed.** After a restore into a new cluster, an erasure in the old one deleted a last copy that the new one listed. Every XRootD cluster is in that state just after an upgrade.

**Cause.** The backup had the name of the awaited marker, so both clusters came to trust the same folder.

**Fix.** That name counts as a former marker too. The site makes the folder that it was asked for, and Kestrel then replaces it.

**Test.** `test_nor_at_a_store_that_got_its_marker_only_after_the_backup` in `tests/audit/test_renewed_markers.py`.
