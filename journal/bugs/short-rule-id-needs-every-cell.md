# While any cell is away, the short rule ids that the commands print do not work

**Open.** No fix has been tried.

**Found by** an independent test of the clients, by a model.

**Harm:** broken promise, a small one. The whole id works, but the error does not say so.

**Promise:** CE6 and C6. By `docs/running-cells.md`, reading or changing a dataset's rules needs only the cells that have some of its files. Four digits of an id will do.

**Takes:** one ordinary fault. The catalogue of a cell that holds nothing is stopped.

**Expected:** `kestrel rule add` succeeds and prints "To follow it: kestrel rule wait 9ccdd7b438d9". That command then says that the rule is OK.

**Got:** it exits with 75 and "Cell 2 is not answering". That takes 61 s, in spite of `--timeout 5s`. From the code, `rule show`, `pause`, `update` and `remove` do the same with the ids that `rule list` shows.

**Cause:** `catalogue/policy/rule_ids.py`, `complete`, asks all cells, and fails even if one has answered with a match of 12 digits. `cli/commands/rule.py` prints only those 12 (`SHORT_ID`), without the digits that name the cell.

**Repeated:** 2 of 2, and once by hand. The control, with the whole id, passes.

**Test.** `tests/known/clients/short-rule-id-needs-every-cell.py`, which is expected to fail.
