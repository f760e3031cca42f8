# While a cell is away, a rule's dry run gets 503 although the rule is accepted

**Open.** No fix has been tried.

**Found by:** an independent test of several cells, by a model.

**How it showed:** With an empty cell stopped, the dry run of a rule for 20 kB under a limit of 100 kB got 503. The rule itself was accepted.

**Cause:** If the rule needs more than its cell's allowance, `confirm_tried` (`catalogue/policy/quotas.py`) asks all cells. A real rule first borrows from cell 0.

**Test:** `tests/known/names/dry-run-needs-absent-cell-though-rule-does-not.py`, which is expected to fail.
