# 0.6's API refused writes beside its successor

**Found by** a model, in a live upgrade from 0.6 under load, and by comparing the two releases' stored types.

**How it showed.**

- With several cells, an API process of 0.6 heard no bulletin of a new steward. After some tens of seconds it answered writes with 503 "This server has been away", until the stewards were 0.6's again. The shipped test replaces its only API machine sooner than that.
- A mover of 0.6 failed on each note of traffic that a new one had left.
- 0.6 would pass over every base that the new backup had taken. This was shown only on its decoder.

**Cause.** Each is a JSON array, and had gained fields. The guard between releases compared only statements.

**Fix.** The feed's head and the failed attempts have columns of their own. A full base's `base.json` has no parent. 0.6 still passes over increments, which it cannot restore, and counts no failures in the notes that it folds.

**Cost.** Not measured.

**Test.** `tests/cells/test_read_by_last_release.py`.
