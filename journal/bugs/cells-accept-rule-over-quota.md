# With several cells, an account that is over its limit gets a rule that its own dry run refuses

**Fixed.**

**Found by:** an independent test of the manual, by a model.

**How it showed:** With 50,000 bytes used of 20,000, a rule on an empty dataset in another cell was accepted. Its dry run was refused, as both are on one cell.

**Cause:** The commit judged only the limits that were charged, and a rule on no bytes charges none.

**Fix:** `quotas.confirm_choice` has it judge the limits of every store that a new or changed rule has chosen. A first try took those stores from the placements, which an empty container does not have.

**Cost:** Such a rule of an account that is over its limit now needs all cells, as its other rules do.

**Test:** `tests/cells/test_dry_runs.py`, `test_an_account_over_its_limit_gets_no_store_for_empty_data`. It failed without the fix.
