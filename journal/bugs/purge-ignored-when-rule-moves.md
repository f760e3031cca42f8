# A purging rule that moved left its copies at the cache

**Found by:** an independent test of the connectors, by a model

**How it showed:** All three copies stayed after the rule had ended.

**Cause:** Only the evaluator looked up the purging rules, and a leaving lock is dropped by the mover.

**Fix:** `files.hold` looks them up whenever a lock at a cache may go.

**Cost:** One more statement in such transactions.

**Test:** `tests/operations/test_caches.py`, `test_a_purging_rule_that_moves_away_leaves_nothing_at_the_cache`. It failed without the
fix, and the reproducing script no longer shows the bug.
