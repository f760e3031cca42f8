# The client's repeat of `held erase` or `dataset lifetime` overrode an undo

**Found by:** an independent test of earlier tests' leads, by a model

**How it showed:** After a lost answer, the history showed asked, undone, asked for one command.

**Cause:** A later try of a call that had committed was carried out afresh.

**Fix:** A call's row in `tries` says what has committed. For every route that answers with no body, a repeat succeeds without
doing the work. `held erase` keeps the answer of each page, and only gives that again. The client keeps a call's id across a
new login. A change to a rule and the undo of an erasure keep their answers there, and a repeat only gives that again.

**No fix exists for Rucio's client.** Take two histories. In one, an attach commits, its answer is lost beyond the server's sight, another client
detaches, and the attach is resent. In the other the answer arrives, and after the detach the same program attaches again on purpose. The server gets
the same bytes in both: the client's headers have no id, counter or time, and either call may come on a new connection. The last call must take effect
in the second history, so it does in the first. Refusing it for a while after any undo would only move the wrong answer to the second.

**Cost:** A row in `tries` for each numbered attachment and creation, whose first tries wrote none.

**Test:** `tests/scenarios/test_late_tries.py`, the tests that begin `test_a_repeat_`. They failed without the fix. The
reproducing script now exits with 0.
What is left is an expected failure in `tests/rucio/test_lost_answers.py`, with Rucio's own client.
