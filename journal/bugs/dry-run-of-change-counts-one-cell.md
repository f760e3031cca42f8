# With several cells, the dry run of a rule's change accepts what the real call refuses for quota

**Open.** No fix has been tried.

**Found by** an independent test of rules, by a model.

**Harm:** wrong answer.

**Promise:** U2, CE1, CE5. `api/dry_runs.py` says that the answer "cannot differ from the real one".

**Takes:** plain use on three cells. The account has data in a cell other than the rule's home.
`rule update --dry-run` and `rule move --dry-run` use this call.

**Expected:** the dry run of `copies: 2` is refused, since the account has used all of its 10 kB.

**Got:** 200, with the stores A and B. The real call then gets 409.
In a random load, dry runs also showed other stores than the real call chose.

**Cause:** a plan is made on its own cell's use, and only the commit judges it by all cells. `write_or_try` in
`api/dry_runs.py` rolls back before that. `rules.add` makes up for this with `quotas.complete` and `quotas.confirm_tried`.
`_place_again` in `catalogue/policy/revision.py` calls neither.
- It is not `cells-accept-rule-over-quota`, where the dry run of a new rule is right and the real call wrong.

**Repeated:** 2 of 2, and often under the load. The control (all data in one cell) passed.

**Test.** `tests/known/rules/dry-run-of-change-counts-one-cell.py`, which is expected to fail.
