# While a cell is away, a rule's dry run gets 503 although the rule is accepted

**Found by:** an independent test of several cells, by a model.

**How it showed:** With an empty cell stopped, the dry run of a rule for 20 kB under a limit of 100 kB got 503. The rule itself was accepted.

**Cause:** If the rule needs more than its cell's allowance, `confirm_tried` (`catalogue/policy/quotas.py`) asks all cells. A real rule first borrows from cell 0.

**Fix:** While a cell is silent, a dry run is accepted if it fits what the others have left between them. That is what the rule could borrow. The choice of a store for an upload asks the same question, and gets the same answer.

**Cost:** One more read of each cell, for a question that passes its own cell's allowance.

**Test:** `tests/cells/test_absent_cell.py`, `test_a_dry_run_needs_no_more_cells_than_its_rule`.
