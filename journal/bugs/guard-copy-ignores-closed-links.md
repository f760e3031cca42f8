# Guard copies are sent over links that are off, so an upload stays pending with a second site in reach

**Open.** No fix has been tried.

**Found by** an independent test of placement, by a model.

**Kind:** broken promise. **Promises:** UP2, UP5, LK4 ("Files go round it").

**Trigger:** Plain use. A has a real store's settling of 10 minutes, and may send only to HUB: `link set A '*\HUB' --off`. Seven other disks are on A's continent. A file is uploaded to A.

**Expected:** It is confirmed in about a second, by a guard copy at HUB.

**Got:** It is still pending after a minute.

**Runs:** 3 of 3. **Control:** with no link off, it is confirmed within a second.

**Cause:** `decisions/saving.py:128` (`_can_save`) and `choose_guard` never look at `grid.network`, and guard copies take no way round. Each wrong choice triples the wait for the next, from 2 s, so after six the store's settling is quicker. **Same mistake elsewhere:** by the code, failing links, and a rule's own store that is cut off.

**A fix to try:** Leave out stores to which the link is cut, and prefer the cheapest.

**Test.** `tests/known/placement/guard-copy-ignores-closed-links.py`, which is expected to fail.
