# A repeated `rucio upload --register-after-upload` succeeded before the only copy had settled

**Found by:** an independent test of the fixes to uploads, by a model

**How it showed:** The command was interrupted in its wait, and its repeat exited 0 within two seconds.

**Cause:** The client makes its claim only if the store is not among the file's `rses`, and a settling copy was.

**Fix:** The copy of a file that is available nowhere gets no URL while it settles or waits for tape, as an open upload gets none.

**Cost:** `all_states` shows such a copy's state and no URL.

**Test:** `tests/rucio/test_daily_work.py`, `test_a_copy_that_is_settling_has_no_url_so_that_a_repeat_claims_it_again`. It failed without the fix. The reproducing script exited 0 afterwards.
