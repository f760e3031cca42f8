# Files for a busy store fill a stop for everyone

**Open.** No fix has been tried.

**Found by** an independent test of the fixes to transfers, by a model.

**Harm:** hangs, for as long as the one store is busy. Another account's rule for a healthy store is STUCK.

**Promise:** B6 (one stuck site must not starve the others); storage.md: "No upload and no other store's copy then waits" for a stalled link.

**Trigger:** C and D are reached only by the stop B, which has a capacity. C answers 429. mei's files for C fill B. After 160 s omar's rule for D has no file. If C is down instead, hers give way after 30 s. Default settings.

**Cause:** `catalogue/lifecycle/detours.py:115-121` (`_is_halted`) and `_takes` know sick, closed and full stores, and not `network.stall`. A busy store is never sick. So `in_the_way` is never asked, and by reading its 15 minutes do not apply either.

**Commit:** 892e331f, on one cell and three. **613d6dfd:** has it too, so 2d0a7bb9 is incomplete. **198365fd:** not run.

**Test.** `tests/known/stops/busy-store-clogs-stop-for-everyone.py`, which is expected to fail.
