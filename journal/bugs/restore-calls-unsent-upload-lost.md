# After a restore, an upload that never had any bytes became a lost file

**Fixed,** where the replaced catalogue can be read.

**Found by** a reading of the code, by a model, and then forced. Its dataset's rule was stuck until a write-off.

**Cause.** Every upload that was open in the backup counted as [perhaps confirmed since](restore-deletes-upload-in-copy.md), and the replaced catalogue was not asked.

**Fix.** It is asked while it is sealed, before any verifier can judge. An upload of which the backup has had no sign is left an ordinary one, if that catalogue has given it up or has had none either.
It is believed only if it has the same schema, and has been as far as the backup. After several restores in a row, each of their catalogues must say the same.

**Without that catalogue** no fix can exist. An upload that was confirmed and then lost by its store leaves the same backup and the same store as one that was never sent, and its owner must be told.

**Test.** `test_an_upload_that_nobody_was_ever_told_of_is_given_up_and_not_lost` in `tests/launcher/test_restore_keeps.py`, which fails without the fix.
