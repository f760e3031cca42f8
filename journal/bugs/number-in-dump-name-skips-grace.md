# A job's number in a dump's name outweighed its date

**Fixed.** A dump's grace period now runs from its arrival, so no number can shorten it. Test: `tests/audit/test_dark.py`. The rest of this page is as of its time.

**Found by:** an independent test of earlier leads, by a model

**How it showed:** Two dumps of seconds ago were taken to be 18 years old, and a new file was deleted at once.

**Cause:** The first ten-digit number was read as the time.

**Fix:** Every date and number in the name is read, and the span covers those of the last two years. A name with only an older
number is refused, as is any time before 2000.

**Cost:** Such a dump needs `--taken-at`. A lone number that happens to be a recent time is still believed.

**Test:** `tests/audit/test_dark_evidence.py`, `test_a_job_number_in_a_dumps_name_does_not_age_it`. Seen to fail without the fix.
The reproducing script is clean.
