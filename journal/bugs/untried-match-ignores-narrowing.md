# A match that 0.2 had not tried yet ignored a narrowed filter

**Found by** an independent test of the fixes to subscriptions, by a model.

**How it showed.** Version 0.2 stopped with a backlog of 3,000 matches, each set once to `stream=test`. After the upgrade the filter became `stream=muon`, and 450 still got rules.

**Cause.** [The migration](narrowed-filter-ignored-after-upgrade.md) that recovers a match's values took only refused matches.

**Fix.** It takes all that wait.

**Cost.** The upgrade reads the history of each waiting match whose filter has a metadata key. With 100,000 of them, on a busy machine, the cluster was up in 21 s, against 9 s without the migration.

**Test.** `test_a_narrowed_filter_drops_a_match_that_the_last_release_had_not_tried` in `tests/catalogue/test_nothing_missed.py`, which failed without the fix.

**Since then** this fix has gone, with the tests of its notes. Subscriptions [decide once](../decide-once.md), and no filter judges a waiting match's metadata.
