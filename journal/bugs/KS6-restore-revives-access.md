# A restore with no catalogue to ask brought back withdrawn keys, passwords and accounts

**Found by:** the project's own review

**How it showed:** After a leak, a restore in a new cluster published the leaked key again.

**Cause:** Revocations were repeated only if the replaced catalogue could be read.

**Fix:** Otherwise the backup's keys and passwords are withdrawn, all accounts but root are suspended, and nobody else may act as
root. `--trust-backup` keeps them.

**Cost:** After a disaster an administrator must let each account in again, and set its passwords. Sites must fetch a new key.

**Test:** `tests/launcher/test_restoring_blind.py`, `test_what_no_catalogue_can_confirm_does_not_come_back`. It failed without the
fixes, at an earlier step than this bug's.
