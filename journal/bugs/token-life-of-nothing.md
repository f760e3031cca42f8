# `api.token_life=0s` shut everybody out for good

**Found by:** an independent test of the operator's tools, by a model, as a lead.

**How it showed:** It was accepted, and no later sign-in could undo it.

**Cause:** Any duration was taken.

**Fix:** It is refused.

**Cost:** None.

**Test:** `api/test_apply.py`, `test_a_token_life_of_nothing_is_refused`, which failed without the fix.
