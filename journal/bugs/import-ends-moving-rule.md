# The import ended a rule that Rucio was moving

**Found by:** an independent test of earlier tests' leads, by a model

**How it showed:** The old copy was deleted before the new one existed.

**Cause:** Such a rule has a past date, and `child_rule_id` was not read.

**Fix:** It is imported with no end, and reported until Rucio has finished the move.

**Cost:** An operator must remove it afterwards.

**Test:** `tests/audit/test_import_again.py`, `test_a_rule_that_rucio_is_moving_is_kept_and_reported`. It failed without the fix.
The reproducing script now exits with 0.
