# After a cell's outage, a subscription's rules "until" a date end later than that date

**Open.** No fix has been tried.

**Found by** an independent test of several cells, by a model.

**Kind:** wrong answer, a mild one. Copies and quota are kept longer. **Promises:** U13 ("until" includes that day, in UTC), U21, CE1.

**Trigger:** One ordinary fault, at any earlier time: cell 1 was down for 40 s. Afterwards a subscription is made for "one copy at B until 2099-12-31". Two cells, default settings.

**Expected:** Its rules end at 23:59:59 that day, like a rule that a person states with the same words.

**Got:** They end on 1 January, over 30 s later. The error is the sum of that cell's outages, less cell 0's.

**Runs:** 2 of 2. **Control:** Passed. Without the outage the ends agree.

**Cause:** `Reading.ends` (`model/subscriptions.py:25`) is by cell 0's clock, and `catalogue/schema/sides.toml` copies it as it is. `Template.meaning` takes the other cell's time from it.

**Same mistake elsewhere:** `updated-subscription-misses-heirs` and `subscription-gets-older-heirs`.

**A fix to try:** Convert the ends when they are copied, or keep them as dates.

**Test.** `tests/known/crossings/subscription-until-ends-late.py`, which is expected to fail.
