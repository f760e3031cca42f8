# Many rules on a large container stopped the announcing of all states

**Found by:** an independent test at scale, by a model

**How it showed:** With 300 rules on 100,000 datasets, no `rule.ok` or `rule.stuck` was written for anybody.

**Cause:** Each rule walked its whole container to look for pending work, all in one transaction.

**Fix:** While at most 2,000 rows are pending for every rule, one walk goes upwards from those. Otherwise each container is walked
once. A batch that still overruns is [set aside](work-set-aside.md).

**Cost:** One more index on pending work.

**Test:** `tests/catalogue/test_wide_containers.py`, `test_the_rules_of_a_container_do_not_each_walk_it`. The reproducing script no
longer shows the bug.
The test that is named was seen to fail with the fix taken out.
