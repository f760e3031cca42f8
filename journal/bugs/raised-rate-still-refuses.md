# For a second after `api.rate` was raised, an account was refused in the name of the new rate

**Fixed.**

**Found by:** `tests/rucio/test_partial_answers.py`, once, in a full run

**How it showed:** The first upload after the test of the rate failed with "Account mei may make 5,000 calls a second. Slow down."

**Cause:** An account's allowance is kept in seconds, and its last call at one a second had overdrawn it. The test waits until a call is served again, but the API could serve that one by the old rate, and so be overdrawn once more.

**Fix:** A new rate begins with empty allowances. The test now waits for 20 calls in a row, which the old rate does not allow.

**Cost:** Each account gets one more burst when the rate changes.

**Test:** `test_an_account_that_calls_too_fast_is_refused_and_others_are_not` in `tests/api/test_bad_input.py`, which failed with that message without the fix.
