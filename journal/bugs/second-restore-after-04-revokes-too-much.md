# A second restore revokes what nobody revoked, if 0.4 made the first

**Known issue (broken promise).** If 0.4 made a [restore](../../docs/backup.md#what-a-restore-keeps) that went too far back, or a replaced catalogue was dropped, a second one also takes away the rights that were given between the two moments. Give them again.

**Open.** It is what is left of [a fixed bug](second-restore-revokes-what-nobody-revoked.md).

**Found by** a reading of the manual's conditions, and then shown on real processes, by a model.

**How it shows.** Under 0.4 an account is made an administrator between two backups, and the earlier one is restored. After the upgrade the later one is restored, and the account is no administrator.
By reading, it is the same after a replaced catalogue was dropped.

**Cause.** Version 0.4 noted no changes. So a right that its catalogue lacks may never have been there, or may have been given again and then taken away.

**Weighed, and not built.** To believe the backup would give a right back in the second case, which is [the unsafe mistake](../what-a-restore-keeps.md). The restore lists what it takes, and a grid file gives it again.

**Test.** `test_a_second_restore_takes_only_what_somebody_took_though_04_made_the_first` in `tests/known/test_restores_and_imports.py` is expected to fail.
