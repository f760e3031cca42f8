# A drain passed over rules that had no files, and their store was removed

**Found by** an independent test of the operator's tools, by a model. A look at why another bug's test failed had met it before.

**How it showed.** A rule on an empty dataset or container named only A. A drain of A with `--move-rules` finished, and A was removed. The rule said OK, and files that joined later got no copy.

**Cause.** A drain found the rules to move among those that are short of a store, and one with no files is short of nothing. A removal counted only rules that had chosen the store.

**Fix.** An index leads to the rules that may lack a store, by their clauses. While the stores that stay cannot meet one, the drain lists it and is not done, and a removal is refused and names it.
With `--move-rules` it is moved, if no other rule applies to its data. Moving the others too [merged copies](empty-rules-merge-at-only-usable-store.md), and was taken back.

Giving such rules the words of `--to` would have been worse than the bug: two from different stores would get the same words, and [share a copy](two-drains-merge-later-datasets.md).
So a rule with no locks keeps its old words too, as in `A|(D|E)`, and rules that differed are rivals.
A rule that has files is kept from the stores that rules with none are bound to, and is blocked if too few are left.

**Cost.** One more index on rules, which has no entry for a rule of one clause that has chosen its stores. A drain without `--move-rules` now waits for such a rule, as for one with files.
Clauses tell less than locks, so a drain may be blocked where the files would have shown that sharing is harmless.

**Not covered.** A subscription that names only the store, and a rule with no files that an undo brings back after the removal. Their rules are stuck once they have a file.

**Test.** `tests/catalogue/test_later_data_stays_apart.py`, `test_a_rule_that_had_no_files_is_moved_before_its_store_is_removed`, which was an expected failure, and the four after it.
