# A rule that became stuck while the mover was away was not listed

**Found by:** an independent test of rules, by a model

**How it showed:** Its progress said STUCK, and the stuck list, the status and the feed did not.

**Cause:** Only a change to a flow that had tasks stirred its rule.

**Fix:** A new flow with an obstacle stirs its rule too.

**Cost:** One look at each hindered rule when a mover takes a store on.

**Test:** `tests/transfers/test_other_sources.py`, `test_a_rule_that_was_hindered_while_no_mover_ran_is_listed_as_stuck`. It failed
without the fix, and the reproducing script no longer shows the bug.
