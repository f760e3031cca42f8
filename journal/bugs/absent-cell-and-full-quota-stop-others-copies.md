# While any cell is away, one account that is out of quota stops everyone's rules in a healthy cell

**Fixed.**

**Found by:** an independent test of a record of clients' calls, by a model.

**How it showed:** With an empty cell stopped, one account's rule that lacked quota kept other accounts' rules from being met for over 90 s.

**Cause:** To leave a rule stuck, the evaluator counted its account's use in all cells. That failed the whole evaluation of the file, and [each such try took 10 s](absent-cell-holds-up-others-rules.md).

**Fix:** The evaluator takes a silent cell to have used its whole allowance. A rule that does not fit beside that is left stuck with a reason that names the cell, and the file's other rules get their locks. The cell's return raises what is left, so the rule is tried again. Counting the cell as empty would not do: a charge that seemed to fit could then not commit.

**Cost:** A rule that needs the absent cell's allowance shows as stuck, not as replicating.

**Test:** `tests/cells/test_absent_cell.py`, `test_a_rule_that_lacks_quota_holds_up_no_other_rule_on_its_files`. It failed without the fix.
