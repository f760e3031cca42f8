# After cell 0's outage, an updated subscription puts data at an heir that was named before its own stores were

**Open.** No fix has been tried.

**Found by** an independent test of several cells, by a model.

**Kind:** wrong answer. Rules are OK at a store that they do not allow. **Promises:** HE2, CE1.

**Trigger:** One ordinary fault, at any earlier time: cell 0 was down. Later A is drained to B with `--move-rules`. A subscription is then given `A|C`, sooner after the drain than that outage was long. At last C is drained to D. Two cells, default settings.

**Expected:** New datasets get their copy at D.

**Got:** 6 of 16 datasets are kept at B, and their rules are OK.

**Runs:** 2 of 2. **Control:** Passed. Without the outage all 16 are at D.

**Cause:** `Reading.worded_at` (`model/subscriptions.py:27`) is by cell 0's clock, and is copied as it is. `stores.heirs_at` is converted. So in cell 1 the words seem older than A's heirs.

**Same mistake elsewhere:** It is `updated-subscription-misses-heirs` the other way round. One fix serves both.

**A fix to try:** Order words and heirs by the grid's revision.

**Test.** `tests/known/crossings/subscription-gets-older-heirs.py`, which is expected to fail.
