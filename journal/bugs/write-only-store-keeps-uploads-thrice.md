# At a store with `--no-read`, every upload stayed two or three times

**Found by:** an independent test of the fixes to uploads and quota, by a model

**How it showed:** One upload of 3 MB took 9 MB, and the next file was refused.

**Cause:** No copy at a store that is closed to readers could witness a deletion, not even that of its own upload.

**Fix:** At a store that still takes uploads, a copy may witness the deletion of never-verified paths beside it, and of nothing else. It is checked as
any witness is.

**Cost:** Kestrel reads at such a store for that. With `--no-delete` each upload still stays twice, and so may a large one whose last reading is no
longer fresh, since the verifier reads nothing there.

**Test:** `tests/transfers/test_upload_copies.py`, `test_the_clients_path_goes_at_a_store_that_is_closed_to_readers`. It failed without the fix. The
reproducing script passes.
