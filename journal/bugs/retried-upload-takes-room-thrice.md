# After one retry, a finished upload took three times its size in the books

**Found by:** an independent test of the fixes to uploads, by a model

**How it showed:** A store that was 40% full showed 120% for the rest of `upload.window`, and refused uploads.

**Cause:** The first attempt stayed open, and counted with room for a copy that would never be made.

**Fix:** An attempt that is open beside a verified copy counts as any other repeat does: not at all. Migration 0250 recounts those that are open.

**Cost:** Bytes that such an attempt does write are not in the books until it ends.

**Test:** `tests/transfers/test_upload_troubles.py`, `test_an_attempt_that_is_open_beside_a_verified_copy_takes_no_room`. It failed without the fix. The reproducing script exited 0 afterwards.
