# A rebalance that another had covered moved data when it was retried

**Found by** an independent test of the new mechanism, by a model. It was never released.

**How it showed.** `rebalance --bytes 10kB --wait` ran while one of 20 kB was unfinished, added nothing, and exited with 75. Its retry, after that had ended, moved 10 kB more.

**Cause.** Only the amount of the last command that moved something was recorded.

**Fix.** A rebalance records every amount that it has counted for.

**Test.** `tests/transfers/test_steering.py`, `test_an_amount_that_an_unfinished_rebalance_covered_moves_nothing_when_it_is_repeated`.
