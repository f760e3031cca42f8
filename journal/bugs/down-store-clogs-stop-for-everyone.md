# One store that is down fills a stop, and nothing passes it to any other store

**Open.** No fix has been tried.

**Found by** an independent test of daily operations, by a model.

**Kind:** crash or hang. **Promises:** B6 ("one stuck site must not starve every other site's queue"), B2.

**Trigger:** One ordinary fault. NORTH, SOUTH and WEST are reached only through HUB (`link set --off`). A two-copy rule for `NORTH|SOUTH` covers more than HUB's room, and SOUTH is down.

**Expected:** NORTH gets all six files. Another rule, for WEST, becomes OK. **Got:** After 120 s NORTH has four, which still fill HUB. The other rule is `REPLICATING` at 0 of 2, with "Who can act: nobody needs to".

**Runs:** 2 of 2. **Control:** With SOUTH up, all is done in seconds.

**Cause:** `decisions/consequences.py:146-150` keeps a stop's lock while any store of the rule lacks the file, even one that is down. These locks cost no quota and have no bound, so one rule takes all the room. **Same mistake elsewhere:** `paused-rule-keeps-its-stops`; a destination that is full or closed (not run).

**A fix to try:** Release the stop when no store that waits can take the file now, and the file is verified elsewhere. Cap one rule's share of a stop.

**Test.** `tests/known/field/down-store-clogs-stop-for-everyone.py`, which is expected to fail.
