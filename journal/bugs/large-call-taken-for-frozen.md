# A call within the limits was taken for a frozen process

**Found by** CI with `--cells 3`, at a load of 230.

**How it showed.** 25,000 datasets with rules got 503 after 191 s. The server had ended seven tries for being idle in their transaction.

**Cause.** A large write has [more time in all](call-at-the-limit-runs-out-of-time.md), but could still compute for only 3 s between two statements, or leave a cell waiting for 20 s. On a quiet machine the largest calls used nearly half of such a limit.

**Fix.** Both grow by the same factor as the transaction's time.

**Cost.** A process that freezes in the largest calls keeps its locks for 18 s, or 120 s on several cells. That is within what the docs state.

**Test.** `tests/api/test_time_for_size.py`.
