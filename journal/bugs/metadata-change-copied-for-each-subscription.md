# A change of metadata was copied once for each subscription

**Found by** an independent test of the fixes to subscriptions, by a model.

**How it showed.** 40 subscriptions had waiting matches on 1,000 datasets with 18 kB of metadata each, and their filters changed. A bulk call that set one key was refused after 20 s. It had taken 1.5 s.

**Cause.** [An earlier fix](new-filter-key-sees-only-today.md) queued the old metadata once for each such match. It also looked for a match of every subscription, since a first filter counted as a change.

**Fix.** One row names all those subscriptions, and a first filter is no change. The call took 2.5 to 3.1 s on a busy machine.
Not done: keeping only the filters' keys in the row. A key that a filter gained before the row was read would then look unset.

**Cost.** Such a change still queues the metadata twice, and each change looks for one match of each subscription whose filter has ever changed.

**Test.** In `tests/catalogue/test_nothing_missed.py`, `test_a_change_of_metadata_is_queued_once_for_all_the_matches_that_wait_under_a_new_filter` and the one after it. Both failed without the fix.

**Since then** this fix has gone, with the tests of its notes. Subscriptions [decide once](../decide-once.md), and no filter judges a waiting match's metadata.
