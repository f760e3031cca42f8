# A repeated import took away a rule's lifetime, and locked it again

**Found by:** an independent test of the fixes to restores and failover, by a model.

**How it showed:** With nothing changed in Rucio, it undid both and exited with 0.

**Cause:** It followed whichever side kept more.

**Fix:** Rules' ends and locks are [remembered as they were taken](import-undoes-operators-changes.md). A difference that Rucio
has not made is reported.

**Cost:** A row for each imported rule that has an end or a lock.

**Test:** `audit/test_import_again.py`, `test_a_repeat_reports_a_rule_that_was_shortened_or_unlocked_here`, which failed without
the fix.
The reproducing script is clean.
