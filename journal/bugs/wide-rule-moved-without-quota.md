# A drain reworded a wide rule to stores without quota

**Found by** an independent test of the fixes to undo and drains, by a model.

**How it showed.** A rule on 20,500 datasets was pointed at a store where its account had no quota, and stayed stuck after `--cancel`.

**Cause.** Placing in parts checked the quota only for grouping `ALL`.

**Fix.** A drain rewords such a rule only if its totals fit the quota at the new stores.

**Cost.** Nothing is reserved, and the totals do not tell whether whole datasets can be packed into several tight limits.

**Test.** `tests/catalogue/test_wide_containers.py`, `test_a_drain_redirects_a_large_rule_just_if_it_fits_the_quota`.
Seen to fail without the fix. The reproducing script no longer shows the bug.
