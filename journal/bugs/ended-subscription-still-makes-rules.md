# With several cells, a subscription that has ended still makes rules for a while

**Found by** an independent test of the fixes to cells, by a model.

**How it showed.** Datasets that were made just after `lifetime=0` had been answered got the subscription's rule.

**Cause.** [Another fix](subscription-expires-early-in-other-cells.md) bred it: other cells believe an end only once cell 0's expirer has confirmed it. That fix stays, since a missing rule is worse than a spare one.

**Fix.** A lifetime of 0 is confirmed in the same change. **Still open** for an end that comes with time: for a second, or while cell 0's expirer is away. Putting such matches off until cell 0's word has not been tried.

**Cost.** None.

**Test.** `tests/cells/test_clocks_apart.py`, `test_a_subscription_that_is_ended_makes_no_more_rules_in_any_cell`. The test after it is expected to fail.
