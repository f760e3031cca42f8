# A subscription's second rule took the quota of its first

**Found by** the script of `second-rule-passes-quota`, run again.

**How it showed.** The first rule fitted its limit exactly, and was refused. The second had been made before it, and had put a dataset there. No limit was passed.

**Cause.** The fix of the subscriptions' jams left a rule whose files must be counted to a transaction of its own, and went on with the next rule.

**Fix.** Once a rule is put off, so are its account's later rules on that DID.

**Cost.** Those rules each take a transaction.

**Test.** `tests/catalogue/test_subscriptions.py`, `test_a_rule_that_is_quick_to_plan_does_not_take_the_quota_of_one_before_it`. Seen to fail without the fix. The script is clean again.
