# After a lost answer, a refused detachment was reported as done

**Found by:** an independent test of clients and the operator's tools, by a model.

**How it showed:** The API refused both tries, and the command said "Detached 1" and exited with 0.

**Cause:** The client took a refusal after a lost answer for its own earlier work. Since the API answers the repeat of a committed
try with success, that was never so.

**Fix:** A refusal is a refusal.

**Cost:** None.

**Test:** `cli/test_single_failures.py`, `test_a_refused_detachment_is_refused_after_a_lost_answer_too`, which failed without the
fix.
