# After a restore that said "only root can sign in", a suspended person signed in through her group

**Fixed.**

**Found by** an independent test of restores, by a model. Her account was newer than the backup, so her next token made it again.

**Cause.** The restore suspended the accounts that it knew, and went on trusting the backup's issuers, groups and proxies.

**Fix.** It switches all three off, and says what they were. So does a take-over.

**Cost.** The operator sets them again, and people sign in anew at the issuer.

**Test.** `test_a_catalogue_that_went_on_from_behind_the_backup_has_the_word_on_what_it_changed` in `tests/launcher/test_restore_grants_nothing.py`, which fails without the fix.
