# After a restore, a waiting upload was confirmed on the strength of another file

**Found by:** an independent test of the clients, by a model; and an independent check of a record of requests, by a model, as
`restore-confirms-another-file`

**How it showed:** `kestrel upload` exited 0 for a file that the catalogue did not have.

**Cause:** An attempt named its file only by id, and a restore gives ids out again.

**Fix:** An attempt also has a digest of the file's name, size and checksum, which `finish` compares.

**Cost:** Attempts are longer.

**Test:** `tests/transfers/test_upload_troubles.py`, `test_an_attempt_is_not_confirmed_by_another_file_with_its_id`, which uses
the new form and so cannot run without the fix. The reproducing script passes.

So does `tests/launcher/test_restore_keeps.py`, `test_an_attempt_is_not_confirmed_by_a_file_that_has_got_its_id`, which failed before.
