# The copies that a rule left in a failing tape's buffer were written there again without end

**Found by:** an independent test of the fixes to the mover, by a model

**How it showed:** A rule left an EOS that failed its archivals. Its 10 files were written there 80 more times in 90 s.

**Cause:** The verifier gave up a copy that had failed to archive only at a draining store, and never asked whether a lock wanted it.

**Fix:** It is also given up if the file is available elsewhere and has no lock at that store. A sole copy is still written again.

**Cost:** A rule that comes for that store later has the file copied anew.

**Test:** `tests/transfers/test_leaving_stores.py`, `test_a_copy_that_failed_to_archive_is_not_written_again_once_no_rule_wants_it`.
