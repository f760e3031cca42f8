# A cell that is down holds up work in healthy ones

**Known issue (stuck or slow).** What a cell that is down has [left prepared](../../docs/cells.md) in others keeps its locks until it is back. Work there that needs those locks waits, even on other collections.

**Open.** It is partly fixed.

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** What a cell that is down has left prepared in others keeps its locks until it is back. If it was using or borrowing quota or room, other charges to that account or store can wait too.

**Cause.** Only the leader's commit decides a crossing, so nobody else may end its branches.

**Fixed so far.** Such a branch no longer stops [the feed](absent-cell-stops-others-events.md). Nor does it keep datasets from joining other containers: only links between containers can close a cycle, so only those still share one gate. `tests/cells/test_stranded_branches.py` has both, and failed without the fixes.

Work in a single cell no longer leads its own borrowing. It rolls back, cell 0 leads a crossing that only moves the allowance, and the work runs again. So a borrower that goes down leaves no payer locked elsewhere. That costs one more run of the work for each borrowing. The last test there has it, and failed without the fix.

**Still open** for work that crosses cells anyway, takes over 5 s, finds its allowances lapsed, or loses what was lent to other work. A cell 0 that goes down while it lends now leaves that payer locked in the borrower's cell.

**Not tried.** Allowances could move by a debit and a repeatable credit, so that no payer's lock is ever prepared.

**Test.** `tests/known/test_several_cells.py`: `test_long_work_that_borrows_and_goes_down_holds_up_no_charge_in_another_cell` and `test_the_first_borrower_under_a_new_limit_holds_up_no_charge_if_it_goes_down` are expected to fail.
