# `kestrel recover` failed on an upload that was open at the backup

**Fixed.**

**Found by:** a full run of the tests

**How it showed:** The command ended with 1, and said that the file's own path "is another replica's". Nothing was lost.

**Cause:** The restored catalogue has the upload as open, and an open upload holds its final path. So adoption refused that path, until the verifier had found the bytes there.
Our first guess was that a verifier had finished the upload at the same moment. It was the reverse: the command worked only because the verifier usually came first.

**Fix:** The command finishes such an upload itself, with the verifier's check of the final path and the same step, which either may take first. It writes nothing at the store.
One that it cannot finish, as when its MD5 needs a recall from tape, is left to the verifier, and is no failure if the store shows its bytes.

Adoption by users is unchanged. It must refuse a path that Kestrel may still write.

**Test:** `tests/launcher/test_restore_keeps.py`, `test_an_upload_that_was_open_at_the_backup_and_confirmed_since_is_listed`, in both orders. With the verifier held, it failed with the same words without the fix.
It also holds the verifier during the restore, since an upload that is finished by then is rightly not listed as lost.
