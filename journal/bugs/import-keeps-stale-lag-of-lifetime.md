# An import took an outage for a change, once a lifetime had been set alike on both sides

**Found by:** an independent test of the fixes to cells, by a model.

**How it showed:** After an outage, a lifetime was extended in Rucio and in Kestrel, and an import found them alike. After a second outage, imports reported a conflict and no longer followed Rucio. Subscriptions had it too.

**Cause:** [An earlier fix](k42-import-overlooks-change-like-outage.md) records the clock's lag with each end, and replaced it only when the import set the end. So a person's date kept the lag of the date before it.

**Fix:** An import that finds two ends alike also replaces a recorded lag that is a minute or more off.

**Cost:** One write for each such end.

**Test:** `tests/audit/test_import_whole.py`, `test_an_end_that_was_changed_alike_on_both_sides_is_followed_after_the_next_outage`.
