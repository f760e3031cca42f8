# A rule with no files left a draining store for another rule's, though one was free

**Found by** an independent test of the fixes to drains, by a model.

**How it showed.** Empty datasets each had a rule for `A|B|C`, which had chosen A, and one for B. After A's drain, later files of half of them were only at B.

**Cause.** Only locks showed where other rules keep a copy, unless one of the two had been reworded.

**Fix.** When an empty dataset leaves a draining store, the stores that rules with other clauses have chosen for it count as taken.

**Cost.** Two such rules that had chosen the same store may part, and make a copy more.

**Not covered.** A rule that has chosen nothing yet, as with `--grouping none`, and a container with no datasets.

**Test.** `tests/catalogue/test_later_data_stays_apart.py`, `test_a_rule_with_no_files_that_allows_other_stores_keeps_from_another_rules`. Seen to fail without the fix.

**How it ended.** Fixed by [heirs](../heirs.md). What was not covered is checked when the files come, wherever an heir is involved.
