# A site's newer bytes were deleted unchecked after a "not found"

**Found by** an independent test of erasure and deletion, by a model.

**How it showed.** A site wrote over an adopted file. Its data server was away as the reaper looked, and back for the DELETE, which took the new file.

**Cause.** The check took "not found" for "nothing to protect", and ran only before the witness.

**Fix.** The [last look](../last-look.md) comes after the commit, and needs the size and date that were judged. "Not found" sends no DELETE.

**Cost.** One more PROPFIND for each adopted replica that is deleted.

**Test.** `tests/audit/test_last_look.py`, `test_the_reaper_leaves_what_has_taken_an_adopted_files_place`.
