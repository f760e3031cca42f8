# After a lost answer, commands reported the repeat's zeros

**Found by:** an independent test of the clients, by a model

**How it showed:** `audit declare-lost` said "0 sole copies" after unlisting three, and `rule add` gave no stores.

**Cause:** A repeat finds nothing left to do, and the client told of its doubt only in a refusal.

**Fix:** A repeated rule is answered with its stores and figures, all but `quota_left`. `declare-lost` counts each page first, and
reports that count if the answer was lost. A repeat of `erase --undo` or of a change to a rule gets the first try's answer.
`held erase` only says that the first try is left out, since its answer is too long to keep.

**Cost:** `declare-lost` makes two calls for each page.

**Test:** `tests/cli/test_single_failures.py`, `test_a_rule_has_its_figures_after_a_lost_answer` and
`test_a_declaration_of_losses_has_its_figures_after_a_lost_answer`. It failed without the fix. Its script exited 0 afterwards.
