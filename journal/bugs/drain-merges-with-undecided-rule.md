# A drain merged a rule with an empty one that had yet to choose

**Found by** an independent test of the fixes to drains, by a model.

**How it showed.** A container's rule was at A, and an empty collection beneath it had a rule for `A|B`, with quota only at B. After the drain of A to B, later files had one copy for two.

**Cause.** A fix of [empty-dataset-blocks-drain](empty-dataset-blocks-drain.md). It took a rule that allows the draining store for one that would have chosen it, whatever its quota, its weight or the store at which files arrive.

**Fix.** That fix is undone. Narrowing it was not tried.

**Cost.** Its bug is open again.

**Test.** `test_a_rule_is_not_drained_onto_an_empty_rule_that_has_yet_to_choose` in `tests/catalogue/test_later_data_stays_apart.py`, seen to fail before. The reproducing script passes.
