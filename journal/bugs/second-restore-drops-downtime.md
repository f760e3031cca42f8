# A restore that went too far back, and then the right one, dropped a downtime

**Found by** an independent test of the fixes to restores, by a model.

**How it showed.** The first restore was to before the store was added. After the second, the store's announced downtime was gone.

**Cause.** Downtimes were read from the live catalogue alone, which did not have that store.

**Fix.** They are read from each replaced catalogue too, and the newest word on each store holds.

**Cost.** None. If that catalogue has been dropped, the downtime is still lost.

**Test.** `tests/launcher/test_restoring_further.py`, `test_a_store_keeps_its_downtime_through_a_restore_to_before_it_was_added`. Seen to fail without the fix. The reproducing script is clean.
