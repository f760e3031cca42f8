# A limit that lost a store while a cell was away stopped other accounts' copies

**Found by:** an independent test of the fixes to cells, by a model.

**How it showed:** A new file was under two accounts' rules, and fitted one's limit only without its bytes at a store that had left the limit. Neither rule got a copy until the absent cell was back.

**Cause:** Since [an earlier fix](grid-change-without-a-cell-stops-uploads.md), a commit counts such a store until all cells are there. The evaluator planned without it. Its commit was refused each time, and the whole file was set aside.

**Fix:** While a cell is silent, `quotas.complete` counts those stores too. So only the rule that cannot be paid for waits.

**Cost:** For such a count, one more statement, and one more read of each cell if the limit has lost a store.

**Test:** `tests/cells/test_absent_cell.py`, `test_daemons_plan_on_no_more_than_can_be_lent_after_a_store_has_left_a_limit`.
