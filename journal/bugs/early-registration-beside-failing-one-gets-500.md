# Registering an early write while its twin at another store failed got a 500

**Fixed.**

**Found by:** an independent test of the last fixes to uploads, by a model

**How it showed:** One name was written early to A and B, and A's bytes were wrong. About one registration at B in 100 got 500 while A's was failing.

**Cause:** [An attempt](no-register-cannot-be-registered-once-name-exists.md) let a path be taken while its file existed. That file was then given up, and its id was inserted again.

**Fix:** The attempt is undone.

**Cost:** The bug that it cured is open again.

**Test:** `test_an_early_write_gets_an_answer_though_its_twin_at_another_store_fails_meanwhile` in `tests/catalogue/test_payers.py`. It fails with the attempt.
