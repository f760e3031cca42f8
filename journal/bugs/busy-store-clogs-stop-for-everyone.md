# Files for a busy store fill a stop for everyone

**Found by** an independent test of the fixes to transfers, by a model.

**Harm:** hangs, for as long as the one store is busy. Another account's rule for a healthy store is STUCK.

**Promise:** B6 (one stuck site must not starve the others); storage.md: "No upload and no other store's copy then waits" for a stalled link.

**Trigger:** C and D are reached only by the stop B, which has a capacity. C answers 429. mei's files for C fill B. After 160 s omar's rule for D has no file. If C is down instead, hers give way after 30 s. Default settings.

**Cause:** `catalogue/lifecycle/detours.py:115-121` (`_is_halted`) and `_takes` know sick, closed and full stores, and not `network.stall`. A busy store is never sick. So `in_the_way` is never asked, and by reading its 15 minutes do not apply either.

**Commit:** 892e331f, on one cell and three. **613d6dfd:** has it too, so 2d0a7bb9 is incomplete. **198365fd:** not run.

**Fix.** Once a link's copies have stood still for `transfer.recall_after`, its files give way at a crowded stop, as they do for a sick store. While it is stalled they may fill only half of a stop.
A copy from such a stop sits out refusals for 40 s, not 120, since a file gives way only between tries. Barring them wholly would leave no copy to show that the store is back.

**Cost.** Those files cross the first link again. Each gives way at its own next try, so a store that holds copies in its queue frees the stop only as they time out.

**Test.** `tests/transfers/test_full_stops.py`: `test_files_for_a_busy_store_let_others_pass_and_arrive_later`.
