# A rebalance that exits with 75, "safe to repeat", moves the whole amount again at each repeat

**Found by** an independent test of the manual, by a model.

**How it showed.** `store rebalance --bytes 400kB --wait --timeout 1s` exited with 75. A loop that repeated it, with rests, moved 1.6 MB.

**Cause.** An earlier rebalance counts only while it is unfinished, and nothing tells a repeat from a new wish for the same amount.

**Fix.** With `--bytes` the command never exits with 75. After a timeout, a short start or an outage it exits with 1, and names the command that only waits.

**Cost.** A script that retried on 75 now stops.

**Not chosen.** Counting a finished rebalance until the same command has seen it end. Whoever followed it by `--status`, and asks for as much next week, would be told that nothing has to leave.

**Test.** `tests/transfers/test_steering.py`: `test_repeating_a_rebalance_that_is_half_done_adds_nothing`.
