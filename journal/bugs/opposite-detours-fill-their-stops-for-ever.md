# Two rules that go opposite ways through two stops block each other for ever

**Open.** No fix has been tried.

**Found by** an independent test of daily operations, by a model.

**Kind:** crash or hang. **Promises:** B2, U1 ("it needs nobody's help").

**Trigger:** Plain use, with links switched off so that the way is EAST, ONE, TWO, WEST. Each end wants a dataset from the other, larger than a stop's free room.

**Expected:** Both rules become OK. **Got:** No file crosses in 130 s. Eastbound files fill one stop and westbound the other, so neither has a next hop. With one cell, the stops' copies are deleted as "left over" and made again. With three, they sat there at 200 s. `rule explain` says "nobody needs to" act.

**Runs:** 2 of 2, and once on three cells. **Control:** One rule after the other: both are met.

**Cause:** `catalogue/lifecycle/detours.py:55-59` finds the way afresh at each hop, among stores with room at that moment. Nothing keeps room at the later stops, so first hops take it all. **Same mistake elsewhere:** Any two ways that use the same stops in opposite order.

**A fix to try:** Reserve room along the whole way before the first hop, or keep part of each stop for files already under way.

**Test.** `tests/known/field/opposite-detours-fill-their-stops-for-ever.py`, which is expected to fail.
