# One failed copy moves a whole dataset

**Found by:** an independent test of the fixes to caches and placement, by a model.

**How it showed:** Seconds after a healthy store had spoilt one copy, its 30 files were copied elsewhere and deleted there.

**Cause:** A bug of the fix that leaves a store which fails a few files. A task's whole age and all its attempts are charged to
the store that was blamed last.

**Fix:** Each task records how much of its age and how many of its attempts its destination is excused: the time in the queue, the failures
of its sources, their outages, and waits for room. Only the rest counts towards `transfer.relocate_after`.

**Cost:** Two columns. At the upgrade, the time of every failing copy starts anew. A store that fails every other try is left twice as late.

**Test:** `tests/transfers/test_leaving_stores.py`, `test_a_store_answers_only_for_its_own_failures`. All five cases failed without the fix.

**Not taken:** Counting only an unbroken run of failures. A copy avoids the source that last failed it, so with one bad source the blame
alternates, and the rule would never leave.
