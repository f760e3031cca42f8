# A newer monotonic dataset was recovered as an ordinary one

**Found by:** an independent test of the fixes to restores and failover, by a model.

**How it showed:** A member's last copy could then be erased.

**Cause:** The flag was carried over at the restore, before `kestrel recover` had made the dataset again.

**Fix:** The recovery carries it over too.

**Cost:** One more pass over the collections.

**Test:** `launcher/test_restore_keeps.py`, `test_a_newer_dataset_is_recovered_as_monotonic_as_it_was`, which failed without the
fix.
The reproducing script is clean.
