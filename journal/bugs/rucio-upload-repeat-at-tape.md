# A repeated `rucio upload` to tape stopped at the first file that was there

**Found by:** an independent test of the fixes to uploads and quota, by a model

**How it showed:** It ended with a 409, or with no URL being signed, and the other files were not sent.

**Cause:** The client looks for a file with a GET, which tape refuses.

**Fix:** The file's owner gets a new path whenever it names a scheme, as the client's uploads do. For a day after it wrote the file there, so does any
account. The second write is discarded. At first there was only the day, and a reading of the code, by a model, found that a later repeat still stopped.

**Cost:** The file is sent again. An owner who looks up a file at tape with a scheme must pass `operation="read"`.

**Test:** `tests/rucio/test_daily_work.py`, `test_repeating_an_upload_to_tape_sends_the_rest`, and `tests/rucio/test_repeats.py`,
`test_a_repeat_at_tape_sends_the_rest_however_late`. Each failed without the fix.
