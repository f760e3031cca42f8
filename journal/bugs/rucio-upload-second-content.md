# `rucio upload --register-after-upload` listed other bytes under a taken name

**Found by:** an independent test of the clients, by a model

**How it showed:** An edit that kept size and adler32 became available at a second store, and the confirmed bytes were then
deleted.

**Cause:** The registration was not compared with the stored MD5. And a path could be had with no word on the content, and was
admitted on adler32 alone.

**Fix:** `check_same` has no default for the MD5. Kestrel reads an upload for its MD5 before it copies it, so a refused or missing
registration admits nothing; a rescue from a client's path does the same. That is skipped only for the first upload of a new,
large file, whose writer gave the MD5 itself. A path that was signed is not handed to a second client. Downloads check the MD5.

**Cost:** One more reading of each small upload that has an MD5, and of each further upload of a large file, through the API or
the verifier. A download with an MD5 is summed a second time.

**Test:** `tests/transfers/test_upload_copies.py`, `test_other_bytes_with_the_same_adler32_are_never_listed`;
`tests/rucio/test_daily_work.py`, `test_an_edit_that_keeps_the_adler32_is_refused_when_it_is_registered_after_its_upload`. It
failed without the fix. Its script exited 0 afterwards.
