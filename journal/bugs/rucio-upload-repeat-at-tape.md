# A repeated `rucio upload` to tape stopped at the first file that was there

**Found by:** an independent test of the fixes to uploads and quota, by a model

**How it showed:** It ended with a 409, or with no URL being signed, and the other files were not sent.

**Cause:** The client looks for a file with a GET, which tape refuses.

**Fix:** For a day after it wrote the file there, that account gets a new path. The second write is discarded.

**Cost:** The file is sent again. A repeat after more than a day still stops there.

**Test:** `tests/rucio/test_daily_work.py`, `test_repeating_an_upload_to_tape_sends_the_rest`. It failed without the fix.
