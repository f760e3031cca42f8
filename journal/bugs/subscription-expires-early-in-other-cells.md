# After cell 0's outage, a subscription stops making rules before the end that is shown for it

**Found by** an independent test of several cells, by a model.

**How it showed.** Cell 0 was down for a minute. A dataset that was made 30 s before the subscription's shown end got no rule.

**Cause.** Each cell judged the end by its own clock, and the listing by cell 0's.

**Fix.** Cell 0's expirer marks the subscription as expired, which is a change to the grid. Other cells know of no end until then (`known_end`).

**Cost.** Other cells then gave rules [after the end](ended-subscription-still-makes-rules.md), until that was fixed too.

**Test.** `tests/cells/test_clocks_apart.py`: `test_a_subscription_lasts_until_cell_0_has_reached_its_end`, and the next for the other direction.
