# With several cells, the dry run of a rule's change accepts what the real call refuses for quota

**Fixed.**

**Found by:** an independent test of rules, by a model.

**How it showed:** An account had used its 10 kB, mostly in another cell. The dry run of `copies: 2` got 200, and the real call 409.

**Cause:** A plan is made on its own cell's use, and only the commit judges it by all cells. The dry run was rolled back before that.

**Fix:** `write_or_try` sees to the allowances first, as a commit does. It borrows what is lacking, or has the work repeated on the use in all cells.

**Cost:** Such a dry run may lock the account for a moment, as the real call does.

**Test:** `tests/cells/test_dry_runs.py`, `test_a_change_is_judged_by_the_use_in_all_cells`. It failed without the fix.
