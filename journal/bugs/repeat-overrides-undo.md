# The client's repeat of `held erase` or `dataset lifetime` overrode an undo

**Found by:** an independent test of earlier tests' leads, by a model

**How it showed:** After a lost answer, the history showed asked, undone, asked for one command.

**Cause:** A later try of a call that had committed was carried out afresh.

**Fix:** A call's row in `tries` says what has committed. For every route that answers with no body, a repeat succeeds without
doing the work. `held erase` keeps the answer of each page, and only gives that again. The client keeps a call's id across a
new login. A change to a rule and the undo of an erasure keep their answers there, and a repeat only gives that again.
Rucio's client sends no id, so nothing tells its repeat from a new call.

**Cost:** A row in `tries` for each numbered attachment and creation, whose first tries wrote none.

**Test:** `tests/scenarios/test_late_tries.py`, the tests that begin `test_a_repeat_`. They failed without the fix. The
find's script now exits with 0.
What is left is an expected failure in `tests/rucio/test_lost_answers.py`, with Rucio's own client.
