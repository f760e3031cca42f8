# A subscription outlived its only source

**Found by** an independent test of the fixes to undo and drains, by a model.

**How it showed.** After the store was drained and removed, each new dataset got a rule that could never copy. Mending the subscription did not mend those.

**Cause.** Drains and removals looked at the sources of rules only, and a match did not check the source.

**Fix.** A drain with `--move-rules` widens the source of a subscription too, and a removal is refused while one has no other.
A match whose source names no store is refused, shown and tried again.

**Cost.** None.

**Test.** `tests/catalogue/test_leaving_for_good.py`, `test_a_subscriptions_only_source_is_removed_only_once_a_drain_has_widened_it`
and `test_a_subscription_makes_no_rule_whose_source_matches_no_store`.
Seen to fail without the fix. The reproducing script no longer shows the bug.
