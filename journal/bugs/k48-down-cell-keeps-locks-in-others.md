# A cell that is down holds up work in healthy ones

**Open.** It is partly fixed.

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** What a cell that is down has left prepared in others keeps its locks until it is back. If it was using or borrowing quota or room, other charges to that account or store can wait too.

**Cause.** Only the leader's commit decides a crossing, so nobody else may end its branches.

**Fixed so far.** Such a branch no longer stops [the feed](absent-cell-stops-others-events.md). Nor does it keep datasets from joining other containers: only links between containers can close a cycle, so only those still share one gate. `tests/cells/test_stranded_branches.py` has both, and failed without the fixes.

**Not tried.** Allowances could move by a debit and a repeatable credit, so that no payer's lock is ever prepared.

**Test.** `tests/known/test_several_cells.py`: `test_a_borrower_that_is_down_holds_up_no_charge_in_another_cell` is expected to fail.
