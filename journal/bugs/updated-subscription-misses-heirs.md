# After a cell's outage, a subscription that is updated and whose store is then drained makes no more rules

**Open.** No fix has been tried.

**Found by** an independent test of several cells, by a model.

**Kind:** broken promise. **Promises:** HE1, U15, CE1.

**Trigger:** One ordinary fault, at any earlier time: cell 1 was down. Later a subscription is given store B, and B is drained with `--move-rules`. The time between those two must be less than the cell's outages in all. Two cells, default settings.

**Expected:** New datasets get the rule, with their copy at the heir.

**Got:** They get no rule, so their uploads stay sole copies. The subscription says "The rule asks for 1 of 'B', which has 0 writable stores". Waiting does not mend it.

**Runs:** 2 of 2. **Control:** Passed. Without the outage the rule is OK at the heir.

**Cause:** `catalogue/schema/sides.toml` copies `subscriptions.readings` as it is, but `Reading.worded_at` (`model/subscriptions.py:27`) is by cell 0's clock. `stores.heirs_at` is put into each cell's own. So in cell 1 the heirs seem older than the words.

**Same mistake elsewhere:** `subscription-gets-older-heirs` and `subscription-until-ends-late`.

**A fix to try:** Order words and heirs by the grid's revision, and convert the ends.

**Test.** `tests/known/crossings/updated-subscription-misses-heirs.py`, which is expected to fail.
