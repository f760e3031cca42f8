# A large rule was moved onto a copy that its sample had missed

**Found by** a reading of the code, by a model.

**How it showed.** Another rule kept one of its last files at U. A drain moved the large rule there, and that file had one copy for two.

**Cause.** Only 20,000 files were read, and of a wide container that is kept together only 100 datasets.

**Fix.** Where the sample is not everything, the evaluator first surveys all the rule's files, in many transactions, and records for each dataset where other rules
keep separate copies. An undo that must move such a rule leaves the choice to the evaluator.

**Cost.** A pass over the rule's files for each try to place it, during which other rules wait to leave a store. After such an undo the rule is stuck until then.

**Test.** `tests/catalogue/test_copies_stay_apart.py`, `test_a_large_rule_keeps_apart_from_a_rule_on_its_last_file`.
Seen to fail without the fix.

**How it ended.** Fixed by [heirs](../heirs.md). There is no sample and no survey now: every file is checked as it is locked.
