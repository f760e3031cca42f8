# With several cells, some figures are stale or partial

**Open.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** With several cells, `quota_left` in a rule's answer can be 2 s old, a spread collection's totals can count half a change, and the dashboard's top lists are chosen cell by cell.

**Cause.** Each such figure needs all cells. After ten readings in 2 s, `api/quota_left.py` gives the last one again.

**Test.** `tests/known/test_calls.py`: `test_each_of_a_stream_of_rules_is_told_the_quota_that_it_left` is expected to fail. It covers only `quota_left`, with the cells' answers stubbed: the eleventh rule is told the tenth's figure.
