# A cell that is down holds up work in healthy ones

**Open.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** What a cell that is down has left prepared in others keeps its locks until it is back. Work there that needs those locks waits, even on other collections.

**Cause.** Only the leader's commit decides a crossing, so nobody else may end its branches.

**Test.** `tests/known/test_several_cells.py`: `test_what_a_cell_that_is_down_left_prepared_holds_up_no_other_collections` is expected to fail. It passes if the cell goes down with nothing prepared.
