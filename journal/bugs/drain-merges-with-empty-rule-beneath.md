# A rule with files was moved onto the store of a rule on an empty dataset beneath it

**Found by** an independent test of the fixes to drains, by a model.

**How it showed.** A container had a rule for A, and its empty dataset one for B. A was drained to B, and later files of that dataset got one copy.

**Cause.** A rule with locks kept from rules with none only if a drain had reworded those.

**Fix.** It keeps from all rules that have no locks.

**Cost.** The drain is blocked if `--to` has no other store, as it is when the dataset has a file.

**Not covered.** Where the empty dataset's rule allows several stores, a container's rule that chooses for each dataset may only rank that rule's store last.

**Test.** `tests/catalogue/test_later_data_stays_apart.py`, `test_a_rule_with_files_is_not_moved_onto_a_rule_on_an_empty_dataset_beneath_it`. Seen to fail without the fix.

**How it ended.** Fixed by [heirs](../heirs.md). What was not covered is checked when the files come.
