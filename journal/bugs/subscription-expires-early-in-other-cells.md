# After cell 0's outage, a subscription stops making rules before the end that is shown for it

**Open.** No fix has been tried.

**Found by** an independent test of several cells, by a model.

**Kind:** wrong answer. New datasets get no rule, and nothing says so. **Promises:** U15, CL1, CE10 ("a lifetime ends no sooner in any cell, whatever its clock says").

**Trigger:** One ordinary fault. A subscription has a lifetime. Cell 0 is down for a minute at any time in it. Two cells, default settings.

**Expected:** The end moves by the outage, as the listing says, and datasets get their rules until then.

**Got:** A dataset that was made 30 s before the shown end got no rule, so its upload stayed a sole copy. The subscription was ACTIVE, with 0 waiting and no error. The blind time is as long as cell 0's outages.

**Runs:** 2 of 2. **Control:** Passed. If cell 1 is down instead, the rule is made.

**Cause:** `subscriptions.expires_at` is put into each cell's clock once (`catalogue/cells/sides.py`, `_by_our_clock`). `was_live` in `catalogue/policy/matching.py` judges by the dataset's cell, whose clock ran on. `subscriptions.of_all` shows cell 0's row.

**A fix to try:** Let cell 0 alone end a subscription, as a change to the grid.

**Test.** `tests/known/crossings/subscription-expires-early-in-other-cells.py`, which is expected to fail.
