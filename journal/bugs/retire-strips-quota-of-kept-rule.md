# A rule that stayed with a leaver had no quota for later files

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** It was stuck, and a later file's copy went when the heir's twin ended.

**Cause.** The leaver's limits were removed before it was known which rules would stay.

**Fix.** They go with the last rule. Each notes the heir whom it was added to, so a repeat adds nothing twice.

**Cost.** Both accounts have that quota meanwhile.

**Test.** `tests/catalogue/test_what_is_paid.py`, `test_a_rule_that_the_heir_cannot_take_keeps_its_quota_and_the_heir_gains_that_once`. Seen to fail without the fix. The script that showed it now passes.
