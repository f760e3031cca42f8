# After its home's outage, a rule that a drain has moved is stuck for the files of other cells

**Found by** an independent test of several cells, by a model.

**How it showed.** A rule for B with the grouping `NONE` had gone to B's heir. Its home was then down for longer than the rule's age at the drain. A later file in another cell stayed stuck: "1 of 'B', which has 0 writable stores".

**Cause.** `parts/rows.py` moved past moments by the clocks' present difference. So in the part the rule seemed newer than the heirs. A part's outage gave rules older heirs, and moves and placements shifted likewise. So did the date of a store's heirs when the store was removed.

**Fix.** Each cell dates heirs by its own clock, when it takes their revision, and never dates them again. `decisions/nodes/past_moments.py` keeps each of a rule's past moments on its side of every such revision, and of every drain's start. Between two of them it keeps its age. Migration 1481 repairs the parts of rules that had gone to heirs. Other parts are put right at the collection's next change.

**Cost.** None measured. A wrong time of day can still shift a move against a part's copies, though never against a drain or its heirs.

**Not chosen.** Converting by the time of day alone trusts wrong clocks. A revision in each rule's row would have to be guessed by each cell at the upgrade, and homes and parts would then disagree.

**Test.** `tests/cells/test_clocks_apart.py`: `test_a_new_part_gives_a_rule_the_heirs_that_its_home_does`, with outages and wrong clocks, and `test_removing_a_store_leaves_the_age_of_its_heirs`.
