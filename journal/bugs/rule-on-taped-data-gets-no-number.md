# A rule on data that all lay on one tape got no number

**Found by** a model that tested 0.6.

**How it showed.** A rule for two copies on a container at one tape put some datasets on two tapes and no disk.

**Cause.** The further copies were drawn freely, and draws that differed were taken for data on both media.

**Fix.** If the draws differ, `planner._tapes_of_each` counts the tapes that have each dataset. If those agree, the rule is planned with that number.

**Cost.** A second plan in that case.

**Test.** `tests/catalogue/test_number_of_tapes.py`, `test_a_new_rule_on_data_that_all_lies_on_one_tape_gets_that_number`.
