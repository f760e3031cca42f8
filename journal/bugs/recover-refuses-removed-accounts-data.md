# `kestrel recover` never brought back what a removed account owned

**Fixed.**

**Found by:** an independent test of restores, take-overs and access, by a model

**How it showed:** It called the account newer than the backup, for ever, and left its newer files, moved copies and datasets' members out. With several cells the accounts are those of the furthest cell, so an account that was removed after the backup lost all its newer files of a restored cell (`recover-drops-removed-accounts-files`).

**Cause:** It looked owners up among the accounts that were not removed, though a removed account's data stays.

**Fix:** It looks among all. The list of called-off orders names such owners too.

**Cost:** None.

**Test:** `test_the_newer_files_of_an_account_that_was_removed_come_back` in `tests/launcher/test_recovering_as_it_was.py`, which failed without the fix. Both of the find's scripts pass.
