# One long pattern froze the API

**Found by:** an independent test of the API, by a model

**How it showed:** 60,000 brackets stopped the process for minutes.

**Cause:** `fnmatch` takes the square of a pattern's length, on the event loop.

**Fix:** A pattern may have 500 characters.

**Cost:** None.

**Test:** `tests/api/test_true_answers.py`, `test_a_long_pattern_is_refused`. It failed without the fix. The reproducing script now
exits with 0.
