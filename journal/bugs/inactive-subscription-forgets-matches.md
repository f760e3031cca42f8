# An inactive subscription forgot its waiting matches

**Found by** an independent test of earlier leads, by a model.

**How it showed.** A dataset that waited for quota never got its rule.

**Cause.** Due matches of any subscription that was not live were deleted.

**Fix.** Those of an inactive one are put off, like a refused one.

**Cost.** They resume up to 9 minutes after it is active again.

**Test.** `tests/catalogue/test_nothing_missed.py`, `test_matches_wait_while_their_subscription_is_inactive`. Seen to fail without the fix. The script that showed it now passes.
