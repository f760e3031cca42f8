# A restore opens a cell that is still being added, and new rules then get 500

**Open.** No fix has been tried.

**Found by** an independent test of upgrades, by a model.

**Harm:** hang or crash. It lasts until the third node is back, and then mends itself.

**Promise:** CE2 (the cluster works while a cell is added), B12 (any one node may be down), and running-cells.md:
a new cell is opened only once it has joined and its daemons run.

**It takes:** `--ha`, one node down, `kestrel cell add`, and a restore. The add waits for that node, as documented.
Meanwhile neither `cell list` nor the status mentions it, and no command cancels it.

**Expected:** the restore is refused, or it leaves the new cell waiting. The cluster goes on working.

**Got:** the restore succeeds, and `cell list` shows cell 1 as open. None of its daemons runs. A rule on a new dataset
gets 500 each time, with "prepared transactions are disabled" in the API's log. The same job worked just before.

**Cause:** `restoring_cells.Fellowship` takes its cells from the plan, which has the new one from the start of the add.
`Fellowship.close` lists each cell that the backup lacks with `births=True`. That passes over
`cells.wait_until_it_can_cross` and `opening.require_daemons`. Cell 0 has not been restarted yet, so it still has
`max_prepared_transactions = 0`.

**Repeated:** 4 of 4 runs. The control, with the node down and no `cell add`, passed.

**Test.** `tests/known/upgrade/restore-opens-half-added-cell.py`, which is expected to fail.
