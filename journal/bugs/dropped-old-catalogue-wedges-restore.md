# With three catalogue nodes, a dropped database kept a restore from finishing

**Found by** an independent test of the fixes to backup and restore, by a model.

**How it showed.** After `kestrel_until_DATE` or the live catalogue had been dropped, `kestrel recover` said that the catalogue was not answering, and deletion could not resume. Version 0.2 had the first half.

**Cause.** The primary was looked for through the database that was gone, so "no such database" became a timeout.

**Fix.** The comparison and `kestrel recover` choose the server through the live catalogue, and open the replaced ones there.

**Cost.** A failover ends them, and they must be repeated.

**Test.** `test_a_replaced_catalogue_that_was_dropped_is_not_taken_for_an_outage` in `tests/launcher/test_one_primary.py`.
