# A repeated import let a removed person in again

**Found by:** an independent test of the fixes to the API and the import, by a model

**How it showed:** Her token worked on an administrators' route after the second run.

**Cause:** Every identity was added at every run.

**Fix:** Only an account that the run has made gets identities. For others a difference is reported.

**Cost:** Someone who joins an account in Rucio between two runs must be added by hand.

**Test:** `tests/audit/test_import_again.py`, `test_a_repeat_takes_back_no_hand_over_and_lets_nobody_in_again`. It failed without
the fix. The reproducing script now exits with 0.
