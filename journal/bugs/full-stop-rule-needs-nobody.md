# A rule whose only stop is full never becomes stuck, and says that nobody needs to act

**Open.** No fix has been tried.

**Found by** an independent test of daily operations, by a model.

**Kind:** wrong answer. **Promises:** links.md ("A stop must ... have room"; "a rule that has no way round is stuck"), U10.

**Trigger:** Plain use. The link from ORIGIN to FAR is off. HUB, the only other store, is full of another rule's data.

**Expected:** `STUCK`, naming the link or HUB's room, and the operators. **Got:** `REPLICATING` at 0 of 2 for the 90 s watched, with no error. `rule explain` says "Who can act: nobody needs to". Yet nothing will move until an operator makes room or opens the link.

**Runs:** 2 of 2. **Control:** With room at HUB, the rule is OK.

**Cause:** `decisions/routing.py:96-99` calls `next_stop` without `full`, finds HUB, and reports `Obstacle.DETOUR`. `catalogue/lifecycle/detours.py:59` passes `no_room`, finds nothing, and makes no copy. **Same mistake elsewhere:** The same words hide `down-store-clogs-stop-for-everyone` and `opposite-detours-fill-their-stops-for-ever`.

**A fix to try:** Give both callers the same view of room, and name the full stop as the cause.

**Test.** `tests/known/field/full-stop-rule-needs-nobody.py`, which is expected to fail.
