# A cell that missed a raise keeps its allowance when the limit is put back

**Fixed.**

**Found by:** an independent test of several cells, by a model.

**How it showed:** A limit of 100 kB was raised, and 500 kB were used, while cell 2 was away. The limit was put back in a later outage, and cell 2 accepted another rule.

**Cause:** [A provisional lending](grid-change-without-a-cell-stops-uploads.md) shared out the raised limit. The absent cell's allowance still named the old whole, so it did not lapse when the limit returned to that.

**Fix:** A lending without some cell shares out no more than the last one did. So the allowances never add up to more than any of them names. Renewing them at the cell's return would have left a gap before the steward's round.

**Cost:** What a raise adds can be used only once all cells answer, as in 0.4.

**Test:** `tests/cells/test_absent_cell.py`, `test_a_limit_that_is_raised_meanwhile_and_put_back_holds`. It failed without the fix.
