# While a cell is away, rules wholly in a healthy cell end minutes late: 10 s for each spread rule ahead of them

**Open.** No fix has been tried.

**Found by** an independent test of a record of clients' calls, by a model.

**Harm:** broken promise, and a hang that grows with the number of spread rules. **Promises:** CE6 and U22 ("other work goes on"), U5 ("at most about 5 s late").

**Takes:** one ordinary fault, default settings. Cell 2 is stopped cleanly while nothing is under way. Twenty of Mei's rules, on datasets with files in cells 1 and 2, run out. Omar's rule, wholly in cell 1, runs out a second later.

**Expected:** Mei's rules wait. Omar's ends within seconds.

**Got:** 150 s after its lifetime it is still in force, with its locks and its quota.

**Cause:** only API processes learn that another cell is `silent` (`attend_others` in `runner/visits.py`). In a daemon that flag is never set. So `Database._await_cell` (`catalogue/db/database.py`) waits 10 s for each try, however long the cell has been away. `steps.attempt` then sets the whole batch aside, the healthy items too. `steps.retry` (`catalogue/queues/steps.py`) serves them in one lane.
Every step of the expirer and the evaluator works so. In a trial with uploads to spread datasets, a bystander's `rule.ok` had not come 25 s after its rule was OK.

This is not K47, which is the rest of an item that needs the cell, nor K48: nothing is prepared. It shares the second cause of `absent-cell-and-full-quota-stop-others-copies`.

**A fix to try:** a daemon remembers that a cell is away, and fails such tries at once until it answers.

**Runs:** 2 of 2. **Control** (Mei's datasets are wholly in cell 1, and cell 2 is stopped all the same): passed.

**Test.** `tests/known/record/absent-cell-holds-up-others-rules.py`, which is expected to fail.
