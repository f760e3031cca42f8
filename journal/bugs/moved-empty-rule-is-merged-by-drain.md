# A drain merged a rule with an empty one that its owner had moved

**Found by** an independent test of the fixes to drains, by a model.

**How it showed.** An empty dataset's rule left the draining store, and its owner then moved it to D. The drain moved the container's rule to D too.

**Cause.** A fix of [empty-dataset-blocks-drain](empty-dataset-blocks-drain.md). The record of the empty rule's departure outlived its owner's change.

**Fix.** That fix is undone. Narrowing it was not tried.

**Cost.** Its bug is open again.

**Test.** `test_an_empty_rule_that_its_owner_moved_during_a_drain_keeps_its_own_store` in `tests/catalogue/test_later_data_stays_apart.py`, seen to fail before. The reproducing script passes.
