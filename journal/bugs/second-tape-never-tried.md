# With two tape copies, a recall only ever asked the first

**Found by:** an independent test of storage and transfers, by a model

**How it showed:** With the first store's tape API down, the rule stayed STUCK beside a healthy second tape.

**Cause:** A flow's route named one tape store, whatever had failed there.

**Fix:** From a task's sixth failure, the sources that fail it join its flow's key, and `routing.route` ranks them last. When a shunned
source fails again, the next round begins.

**Cost:** The turn comes after some 30 s. A new mover does not know what was shunned, and needs one more failure at each source.

**Test:** `tests/transfers/test_other_sources.py`, `test_a_recall_that_one_tape_store_fails_is_asked_of_the_other`. It failed without
the fix, and the reproducing script no longer shows the bug.
