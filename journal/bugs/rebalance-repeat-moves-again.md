# A rebalance that exits with 75, "safe to repeat", moves the whole amount again at each repeat

**Open.** No fix has been tried.

**Found by** an independent test of the manual, by a model.

**Harm:** broken promise. A loop empties the store, and fills others and their links. No data is lost.

**Promise:** C1. Exit code 75 means "it is safe to repeat the command" (`docs/cli.md`, `docs/production.md`).

**Takes:** plain use. `store rebalance --bytes N --wait --timeout T` times out, and the move ends before the repeat.

**Expected:** the repeat finds its work done and exits with 0, as a repeated `rule add --wait` does. Or the first try
does not exit with 75.

**Got:** four tries for 400 kB each exited with 75, and moved 1.6 MB: all that the store had.

**Cause:** the `PUT` in `api/routes/grid/rebalancing.py` counts an earlier rebalance only while it is unfinished
(`goes_on`). `rebalance` in `cli/commands/store_rebalance.py` sends nothing by which a repeat could be known.
`docs/stores.md` promises only that a repeat "meanwhile" adds nothing, and a caller cannot know that it is in time.

**Repeated:** 2 of 2. The control (the first try does not time out) passed.

**Test.** `tests/known/users/rebalance-repeat-moves-again.py`, which is expected to fail.
