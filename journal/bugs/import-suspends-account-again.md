# A repeated import suspended an account that an operator had let in again

**Found by:** an independent test of the last release's programs, by a model.

**How it showed:** The repeat exited with 0 and reported nothing. It also put back accounts' attributes.

**Cause:** Both were written at every run.

**Fix:** Both are [remembered as they were taken](import-undoes-operators-changes.md). A suspension in Rucio is taken once, and any other difference in status is reported. None is ever lifted.

**Cost:** Up to three calls and a row for each account, and a row for each attribute. An account that is suspended only in Kestrel keeps the import from exiting with 0.

**Test:** `audit/test_import_again.py`, `test_a_suspension_is_taken_once_and_never_lifted` and `test_an_accounts_attribute_that_was_changed_here_is_reported`.
Both failed without the fix. The reproducing script is clean.
