# Repeating a failed step of the authority skipped it

**Found by** a model that tested the operator's tools, as a lead.

**How it showed.** After `rotate certificates --authority` had failed, the repeat took the next step, so restarted processes would
not trust the others.

**Cause.** The authorities advanced before the certificates were issued, with no record of that.

**Fix.** The step's number is saved first, and removed once all is issued. A repeat finishes that step.

**Cost.** None.

**Test.** `tests/launcher/test_operators_slips.py`, `test_a_step_of_the_authority_that_failed_is_not_skipped`. Seen to fail
without the fix.
