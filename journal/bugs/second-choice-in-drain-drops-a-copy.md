# A drained rule's second choice left files with one copy for a while

**Found by** an independent test of drains, by a model. Version 0.4 has it too.

**How it showed.** One rule's files were spread over E and F. Another, which kept them together, was drained and tried F, E and F again. Files that had reached E meanwhile joined the first rule's copy at F, and lost the one at E.

**Cause.** Those files had let go of the draining store, so their move was judged as one from an open store. There, sharing is only a last resort, and the other rule seemed to have shared E.

**Fix.** While the drain is under way, `company.origin` counts the draining store among those that such a file leaves.

**Tried and failed.** Barring all separate copies during a drain. The other rule's copy did not count as separate.

**Cost.** The rule is stuck until the other has made way.

**Test.** `tests/catalogue/test_making_way.py`, `test_a_drained_rules_second_choice_costs_no_file_a_copy`.
