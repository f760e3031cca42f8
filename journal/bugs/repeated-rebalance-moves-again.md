# Repeating a finished rebalance moved as much again

**Found by** a model that reviewed the design.

**How it showed.** A script that repeated `rebalance --bytes 50TB` after a timeout could move 100 TB.

**Cause.** The amount was not recorded.

**Fix.** It is. The same amount is a repeat unless `--again` is given.

**Cost.** A script that wants the same amount each week must add `--again`.

**Test.** `tests/transfers/test_steering.py`, `test_a_later_try_of_a_rebalance_that_has_ended_moves_nothing_more`.
