# A reworded rule with files was drained onto the store of a rule on an empty dataset

**Fixed.**

**Found by** a model that followed a lead from the fixes to drains.

**How it showed.** A drain reworded a container's rule to `C|D`, and it chose C. An empty dataset beneath it then got a rule for D. When C was drained the first moved to D, and that dataset's later files had one copy.
A rule in its owner's own words keeps away, if another store fits.

**Cause.** The other rule has no locks, so its store is only ranked last. To count it as taken would also block rules that had shared C, as in [an earlier bug](empty-dataset-blocks-drain.md), unless their departures were read too.

**Test.** `test_a_reworded_rule_with_files_is_not_drained_onto_an_empty_datasets_rule` in `tests/catalogue/test_later_data_stays_apart.py` is expected to fail.

**How it ended.** Fixed by [heirs](../heirs.md). The rule goes on to the second store's heirs, and keeps off the other rule's. `test_a_moved_rule_with_files_is_not_drained_onto_an_empty_datasets_rule` in `tests/catalogue/test_later_data_stays_apart.py`.
