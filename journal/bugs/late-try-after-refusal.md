# A late try took effect if the try that replaced it had been refused

**Found by:** an independent check of a record of clients' requests, by a model

**How it showed:** A held-back detachment arrived after its repeat had got 404 and the file had been attached, and the file was
then erased.

**Cause:** The try's number was entered in the work's transaction, which a refusal rolls back.

**Fix:** Before any final answer leaves, the dispatcher enters the number in a transaction of its own, unless the work has
committed it.

**Cost:** One more transaction for a repeat that is refused.

**Test:** `tests/scenarios/test_late_tries.py`, `test_a_late_try_does_nothing_after_the_try_that_replaced_it_was_refused`. It
failed without the fix. The reproducing script now exits with 0.
