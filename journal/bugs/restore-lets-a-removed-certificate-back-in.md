# A restore let a removed certificate back in

**Found by** a model that tested the fix of [a certificate's two spellings](a-certificate-was-not-one-person.md). No release had it.

**How it showed.** In 0.6, a subject that was entered with commas was taken out of an account after a backup. After the upgrade that backup was restored, and the certificate signed in again.

**Cause.** A restore repeats removals by name. The migration gave the backup's subject slashes, while the record of the removal kept its commas.

**Fix.** `last_changes.read` and `revocations.read` give a subject's one spelling. A migration of the record would have missed a replaced catalogue that was never migrated.

**Cost.** None that we timed: one respelling for each subject in a restore.

**Test.** `test_a_restore_goes_by_the_last_releases_word_in_its_other_spelling` in `tests/catalogue/test_certificate_identities.py`.
