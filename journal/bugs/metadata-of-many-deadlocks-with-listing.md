# Setting the metadata of many spread datasets made listings get 500

**Fixed.**

**Found by:** an independent test of the last fixes to restores, by a model

**How it showed:** With no fault, `set_dids_metadata_bulk` on spread datasets deadlocked with `/replicas/list` within seconds.

**Cause:** [An attempt](k13-restored-cell-loses-metadata.md) had made each such change a crossing, which takes its datasets' gates. A read that lost a deadlock was not repeated.

**Fix:** The attempt is undone, after which the tester's script was clean. Such [reads are now repeated](listing-deadlocks-with-drain.md) too. Neither costs anything here.

**Test:** `test_a_reader_that_loses_a_deadlock_reads_again`.
