# After a lost answer, commands reported the repeat's zeros

**Found by:** an independent test of the clients, by a model

**How it showed:** `audit declare-lost` said "0 sole copies" after unlisting three, and `rule add` gave no stores.

**Cause:** A repeat finds nothing left to do, and the client told of its doubt only in a refusal.

**Fix:** A repeated rule is answered with its stores and figures, all but `quota_left`. `declare-lost` counts each page first, and
reports that count if the answer was lost. A repeat of `erase --undo` or of a change to a rule gets the first try's answer.
So does one of `replica bad`, and each page of `held erase` and its undo. A repeat of `account retire` first lists what the earlier
tries moved, and one of `store remove` succeeds.

**Cost:** `declare-lost` makes two calls for each page. The pages' answers are kept for at least a week, about 150 bytes for each held file.

**Test:** `tests/cli/test_single_failures.py`, `test_a_rule_has_its_figures_after_a_lost_answer` and
`test_a_declaration_of_losses_has_its_figures_after_a_lost_answer`. It failed without the fix. Its script exited 0 afterwards.
The four tests that use `with_a_lost_answer` there have the other commands, and failed without their fix.
