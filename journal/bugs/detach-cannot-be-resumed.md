# A long detachment could not be resumed

**Found by:** an independent test of the clients, by a model

**How it showed:** After one lost answer, every repeat was refused and 1,000 of 6,000 stayed attached.

**Cause:** The client stopped at the first call whose names were no longer members.

**Fix:** The refusal says how many were members. The client passes over a call of which none was, if its own lost try or an
earlier run explains that. A list with a wrong name among right ones is still refused.

**Cost:** None.

**Test:** `tests/cli/test_single_failures.py`, `test_a_long_detachment_goes_on_after_a_lost_answer_or_an_interruption`. It failed
without the fix. Its script exited 0 afterwards.
