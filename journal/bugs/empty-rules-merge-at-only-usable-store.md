# Two rules with no files were moved to stores of which they could use only one

**Found by** an independent test of the fixes to drains, by a model.

**How it showed.** Rules for A and for B on an empty container were drained to `C|D`, where D was closed or had no quota. Both said OK, and later data had one copy.

**Cause.** [The fix that moved such rules](drain-leaves-rule-of-empty-dataset.md) guessed from their clauses whether there were stores enough for both, and counted D.

**Fix.** The guess is taken back. A drain rewords a rule with no files only if no other rule is on, above or beneath its collections. Any other is named and keeps its store from removal, until it is moved by hand or has a file.

**Cost.** Such a drain needs an operator, even where the rules would have shared a copy.

**Not done.** Counting only the usable stores. Quotas and switches change before the data comes, so it would still be a guess.

**Test.** `tests/catalogue/test_later_data_stays_apart.py`, `test_rules_with_no_files_on_the_same_data_are_left_to_the_operator`. Seen to fail without the fix.
