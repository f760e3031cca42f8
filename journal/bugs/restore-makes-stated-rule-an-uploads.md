# A restore turned a rule that its owner had stated back into an upload's

**Found by** a model that tested the upgrade from 0.4, by reading.

**How it showed.** In a test of the catalogue. An upload's rule was stated again in the same words after the backup. After the restore it was an upload's again, which a "delete after" ends.

**Cause.** A restore keeps that mark only of rules with a newer `updated_at`, which stating it again did not set.

**Fix.** It sets it.

**Cost.** None.

**Test.** `tests/cells/test_mending.py`, `test_an_uploads_rule_that_was_stated_since_the_backup_stays_its_owners`.
