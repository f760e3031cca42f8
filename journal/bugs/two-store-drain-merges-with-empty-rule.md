# Draining two stores merged a rule with an empty one that was at the other

**Found by** an independent test of the fixes to drains, by a model.

**How it showed.** A container's rule for `A|E` was at E, and an empty dataset's for `A|B` at A. Both stores were drained to B, and later files had one copy for two.

**Cause.** A fix of [empty-dataset-blocks-drain](empty-dataset-blocks-drain.md). It passed over the rules at a draining store without asking whether the moving rule was there too.

**Fix.** That fix is undone. Narrowing it was not tried.

**Cost.** Its bug is open again.

**Test.** `test_draining_two_stores_does_not_merge_a_rule_with_an_empty_one_at_the_other` in `tests/catalogue/test_later_data_stays_apart.py`, seen to fail before. The reproducing script passes.
