# A second restore revoked access that nobody had revoked

**Fixed.**

**Found by** an independent test of restores, by a model. The first had gone too far back. All members, rights and webhooks from between the two moments went.

**Cause.** Whatever a replaced catalogue lacked counted as revoked, even if that had never had it.

**Fix.** A catalogue's word counts only on [what it changed](../what-a-restore-keeps.md).

A backup of 0.4 has no such record. There the catalogue that served when it was taken counts whole, and each that a restore of 0.5 began counts for what it changed.

**Cost.** A row is written with each such change. With a catalogue missing, or one that a restore of 0.4 began, the record is not whole, and all that one lacks still counts as revoked.

**Test.** `test_a_second_restore_takes_only_what_somebody_took` in `tests/launcher/test_restore_grants_nothing.py`, and `test_a_second_restore_of_its_backups_takes_only_what_somebody_took` in `tests/launcher/test_last_release.py`.
