# A large rule merged with one that an undo or a full store moved during its survey

**Found by** an independent test of the fixes to placement, by a model, as a lead from reading.

**How it showed.** A large rule left T. After its survey, an undo brought back a rule on its last file whose store had been drained, or a reworded rule left a full store. Both went to U, though another tape was free.

**Cause.** The survey [reads again](survey-misses-rule-moved-meanwhile.md) only files of rules that had a lock at another draining store.

**Fix.** It also does so for rules that an undo may bring back, and for those that a drain has reworded. Other rules that leave a full store may share a copy in any order of events.

**Cost.** Every survey reads the files twice. The bound of about 20,000 files that are read again is shared among more rules.

**Test.** `tests/catalogue/test_copies_stay_apart.py`, `test_a_large_rule_keeps_apart_from_one_that_moves_by_itself_after_its_survey`. Nine of its twelve cases were seen to fail without the fix.
