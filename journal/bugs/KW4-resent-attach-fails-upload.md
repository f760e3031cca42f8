# Rucio's client reports a whole upload as failed if the answer to its attach is lost

**Open.**

**Found by:** the project's own tests

**How it showed:** The client resends the attach, gets `FileAlreadyExists`, and counts the file as failed. Nothing is lost.

**Cause:** A repeated attach is an error, as in Rucio.

**Fix:** None exists that keeps that error. The resent request is byte for byte that of a script which attaches the file again
after its upload, on a new connection, and `tests/rucio/test_daily_work.py` requires the error for that one.

**Cost:** None.

**Test:** `tests/rucio/test_lost_answers.py`, as an expected failure.
