# A drain did not move a rule that had no files (open)

**Found by** a look at why another bug's test failed, by a model.

**How it showed.** A rule on an empty container named only B. A drain of B with `--move-rules` finished, and B was removed. Files that joined later got no copy: the rule still named B, and was stuck.
While the store is there, the drain moves the rule when its first file comes.

**Cause.** A drain finds the rules to move among those that are short of a store, and one with no files is short of nothing.

**Fix.** None. No index leads to such rules. And once they were moved, two from different stores would get the same words and [share a copy](two-drains-merge-later-datasets.md),
which is worse than a rule that says it is stuck. A fix needs both parts. `kestrel rule move` mends one.

**Test.** `tests/catalogue/test_later_data_stays_apart.py`, `test_a_rule_that_had_no_files_is_moved_before_its_store_is_removed`, is expected to fail.
