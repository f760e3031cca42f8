# A repeated `rucio upload --register-after-upload` to tape stopped at the first file

**Found by:** an independent test of the fixes to uploads, by a model

**How it showed:** The repeat ended with a 409 at a file that was on tape, and never sent the next.

**Cause:** A repeat is told by the record of what was signed, and early paths left none.

**Fix:** `early_paths.start` writes that record.

**Cost:** As without the option, the repeat writes the file again.

**Test:** `tests/rucio/test_daily_work.py`, `test_repeating_an_upload_to_tape_sends_the_rest`. It failed without the fix. The reproducing script exited 0 afterwards.
