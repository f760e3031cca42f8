# A few large containers that matched at once stopped all subscriptions

**Found by:** an independent test at scale, by a model

**How it showed:** Ten subscriptions matched five containers of 25,000 datasets, and no rule was made again for anybody.

**Cause:** Fifty matches were planned in one transaction whatever their size, and its time-out passed for an outage.

**Fix:** A batch plans only what is brief. Each other match is left to the lane for [work that is set aside](work-set-aside.md),
where each of its rules has a transaction.

**Cost:** Such rules begin up to a second later, and each evaluator makes one at a time.

**Test:** `tests/catalogue/test_wide_containers.py`,
`test_each_subscribed_rule_on_a_large_container_has_a_transaction_of_its_own`. The reproducing script no longer shows the bug.
The test that is named was seen to fail with the fix taken out.
