# The restore that a take-over offers made every store sick

**Fixed.**

**Found by** an independent test of restores, by a model. The stores had the take-over's markers, and the catalogue the backup's. A downtime was dropped too.

**Cause.** If the backup went further than the live catalogue, its word was taken as the newer on everything. But that catalogue had gone on after the backup's end.

**Fix.** For each marker, downtime and key, the word of whichever [changed it last](../what-a-restore-keeps.md) counts.

**Cost.** None.

**Test.** `test_a_catalogue_that_went_on_from_behind_the_backup_has_the_word_on_what_it_changed` in `tests/launcher/test_restore_grants_nothing.py`, which fails without the fix.
