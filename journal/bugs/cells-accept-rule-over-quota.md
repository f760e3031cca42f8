# With several cells, an account that is over its limit gets a rule that its own dry run refuses

**Open.** No fix has been tried.

**Found by** an independent test of the manual, by a model.

**Harm:** wrong answer. It is mild: the dataset is empty, so no byte passes the limit.

**Promise:** CE1 (users see several cells as one Kestrel), U2 (a dry run shows what would happen), Q1.
`docs/cells.md` says that for an account over its limit "all cells judge each charge".

**Takes:** plain use on three cells. A limit is lowered below the account's use. Its next dataset is born in a cell
where it has nothing. It states the rule before it uploads, as `docs/production.md` advises.

**Expected:** one answer from the dry run and the real call, whatever the number of cells. One cell refuses both.

**Got:** with 50,000 bytes used of 20,000, the dry run is refused and the real call is accepted, for 3 datasets of 3.

**Cause** (from reading): the real call is planned on its own cell's use. `Budget.require_whole` in
`decisions/budget.py` allows that, since the commit is judged. But `cover` in `catalogue/db/allowances.py` judges only
funds that have grown, and a rule on no bytes grows none.

**Repeated:** 2 of 2. The control (one cell) passed.

**Test.** `tests/known/users/cells-accept-rule-over-quota.py`, which is expected to fail.
