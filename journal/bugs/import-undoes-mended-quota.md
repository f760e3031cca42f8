# A repeated import undid the operator's mending

**Found by:** an independent test of the clients, by a model

**How it showed:** A raised limit was put back, so the rule was refused at every run.

**Cause:** Every limit and attribute was written at every run.

**Fix:** A limit is only ever raised. `admin` is given only to an account that the run has made, and a difference is reported.

**Cost:** A limit that is lowered in Rucio between runs is not followed.

**Test:** `tests/audit/test_import_again.py`, `test_a_repeat_undoes_nothing_that_an_operator_has_done`. It failed without the fix.
The reproducing script now exits with 0.
