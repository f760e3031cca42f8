# An empty dataset's rule blocked the drain of its container's rule

**Fixed,** after a first fix was tried and undone.

**Found by** an independent test of the last fixes to drains and clocks, by a model.

**How it showed.** Both were at A, and the empty one also allowed B. The drain of A to B said, untruly, that other rules kept a copy at B.

**Cause.** Since [an earlier fix](drain-merges-with-empty-rule-beneath.md), every rule with no locks claims the stores that are left to it. Rules that have left the draining store are passed over, but only locks put a rule on that record.

**Tried.** A rule for one copy with no files went on that record too, and claimed nothing while it was at the draining store, or had chosen nothing and allowed it.
That cured this case and bred four, three of which gave a copy fewer in silence: [one](drain-merges-with-undecided-rule.md), [two](two-store-drain-merges-with-empty-rule.md),
[three](moved-empty-rule-is-merged-by-drain.md) and [four](old-departure-blocks-next-drain.md). A drain that waits and names the rule is the lesser harm. `kestrel rule move` frees it.

**Test.** `test_an_empty_datasets_rule_that_shared_the_store_does_not_block_its_drain` in `tests/catalogue/test_later_data_stays_apart.py` is expected to fail.

**How it ended.** Fixed by [heirs](../heirs.md). Nothing predicts collisions any more. `test_an_empty_datasets_rule_that_shared_the_store_does_not_block_its_drain` in `tests/catalogue/test_later_data_stays_apart.py`.
