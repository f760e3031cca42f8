# While any cell is away, one account that is out of quota stops everyone's rules in a healthy cell

**Open.** No fix has been tried.

**Found by** an independent test of a record of clients' calls, by a model.

**Harm:** hang. New files get no copies, and new rules are not met. **Promises:** U22 ("One account's stuck rules hold up no other's"), CE6 ("other work goes on"), B2.

**Takes:** one ordinary fault, default settings. All data is in cell 1. Omar's rule on Mei's growing dataset is stuck for quota. The **empty** cell 2 is stopped cleanly. Mei goes on uploading three files a second.

**Expected:** only Omar's rule waits. Mei and Ana have unlimited quota, and need nothing of cell 2.

**Got:** after 90 s Mei's own rule has not copied her first new file. Ana's five one-file rules, on datasets of her own, are all still `REPLICATING`.

**Cause:** there are two.
1. To leave Omar's rule stuck, `Budget.require_whole` (`decisions/budget.py`) asks for his use in all cells. `quotas.complete` then raises `Away`. That fails the file's whole evaluation, with all other accounts' rules on it.
2. Only API processes learn that a cell is `silent` (`runner/visits.py`). So the evaluator waits in `Database._await_cell` each time. After 5 s `steps.attempt` sets the whole batch aside, Ana's items too. `steps.retry` (`catalogue/queues/steps.py`) takes them one at a time, and each of Mei's costs 10 s. That line grows faster than it is served.

This is not K47, which is the rest of an item that needs the cell, nor K48: nothing is prepared.

**A fix to try:** leave only the short rule unplaced when a cell is away, and let daemons fail at once on a cell that they know to be away.

**Runs:** 2 of 2. **Control** (Omar has no rule, and cell 2 is stopped all the same): passed.

**Test.** `tests/known/record/absent-cell-and-full-quota-stop-others-copies.py`, which is expected to fail.
