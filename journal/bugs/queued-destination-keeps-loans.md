# Copies in one dCache's queue kept a source's slots from other movers

**Found by:** an independent test of transfers, tape and caches, by a model

**How it showed:** No file reached three healthy stores in 120 s.

**Cause:** Idle copies were stopped only for the lanes of their own mover.

**Fix:** They are stopped too while a mover runs more copies than it is allowed, as when its loan is called in.

**Cost:** Each lane still keeps its oldest, so a source with no more slots than it has queueing destinations can be filled by them.

**Test:** `tests/unit/test_waiting_work.py`, `test_copies_in_a_queue_give_back_a_loan_that_is_called_in_for_another_mover`. It failed
without the fix, and the reproducing script no longer shows the bug.
