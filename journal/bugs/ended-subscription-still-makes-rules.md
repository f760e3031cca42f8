# With several cells, a subscription that has ended still makes rules for a while

**Found by** an independent test of the fixes to cells, by a model.

**How it showed.** Datasets that were made just after `lifetime=0` had been answered got the subscription's rule.

**Cause.** [Another fix](subscription-expires-early-in-other-cells.md) bred it: other cells believe an end only once cell 0's expirer has confirmed it. That fix stays, since a missing rule is worse than a spare one.

**Fix.** A lifetime of 0 is confirmed in the same change, and so is an end that has passed when the subscription is renewed.
For any other end, a cell asks cell 0 before it matches a batch or makes its rules. If cell 0 does not answer, matches after the cell's own copy of the end wait, and say why.
A cell that was itself down reaches its copy late, and at first went by that. It now counts its own outages since the subscription was made as time that has passed.

**Cost.** One read of cell 0 for each batch, while a subscription has a lifetime. A match that waited is tried again up to 9 minutes after cell 0 is back.
If the subscription had ended, that match goes on waiting, and a renewal serves it. After outages of its own, a cell's matches begin to wait that much earlier.

**Test.** `tests/cells/test_clocks_apart.py`, `test_a_subscription_that_is_ended_makes_no_more_rules_in_any_cell` and the five after it. They failed without the fixes.
