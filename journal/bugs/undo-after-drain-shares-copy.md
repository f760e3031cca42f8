# A rule that came back after a drain shared a live rule's copy

**Found by** an independent test of the fixes to undo and drains, by a model.

**How it showed.** Its own store had been drained while it was ended. It took another account's tape copy, though a third tape was free.

**Cause.** It avoided only the rules that the same erasure had ended, and only by their old stores.

**Fix.** Its former locks stand in for its own, so it leaves a draining or removed store as a live rule would: at the undo, at a
later try, and in the evaluator. Rules that come back together also avoid each other's new choices.

**Cost.** Such an undo reads up to 20,000 files for each set of stores that is left. If the drained store is gone, a rule that shared
its copy there gets one of its own.

**Test.** `tests/catalogue/test_undo_model.py`, `test_a_drain_between_an_erasure_and_its_undo_leaves_as_many_tape_copies`
and `test_rules_that_come_back_from_two_drained_stores_keep_apart`.
Seen to fail without the fix. The reproducing script no longer shows the bug.
