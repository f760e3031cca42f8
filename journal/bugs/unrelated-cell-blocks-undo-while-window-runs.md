# An undo needed a cell that had nothing of the dataset

**Found by** a model, in a test of 0.6 on real processes.

**How it showed.** For an account near its limit, every undo got 503 while that cell was away, and the window ran on.

**Cause.** The rules that come back were charged like new ones, which counts the use in every cell.

**Fix.** They take a silent cell to have used all that it may, as the evaluator does. So do those of an order that lapses.

**Cost.** Such a rule may be stuck until that cell is back.

**Test.** `tests/cells/test_receipts.py`: `test_an_undo_needs_no_cell_that_has_nothing_of_the_data`.
