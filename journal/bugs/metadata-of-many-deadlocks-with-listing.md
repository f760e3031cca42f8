# Setting the metadata of many spread datasets made listings get 500

**Fixed.**

**Found by:** an independent test of the last fixes to restores, by a model

**How it showed:** With no fault, `set_dids_metadata_bulk` on spread datasets deadlocked with `/replicas/list` within seconds.

**Cause:** [An attempt](k13-restored-cell-loses-metadata.md) had made each such change a crossing, which takes its datasets' gates. A read that lost a deadlock was not repeated.

**Fix:** [Reads are repeated](listing-deadlocks-with-drain.md), after which the tester's script was clean. The attempt was then undone too. That page has the cost.

**Test:** `test_a_reader_that_loses_a_deadlock_reads_again`.
