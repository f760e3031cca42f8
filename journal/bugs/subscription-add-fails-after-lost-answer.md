# `subscription add` failed after a lost answer, though it had worked

**Found by:** an independent test of clients and the operator's tools, by a model, as a lead.

**How it showed:** The repeat was refused as a duplicate, with exit code 1.

**Cause:** Its answer has a body, and only repeats of writes without one were recognised.

**Fix:** Its answer is kept with the try.

**Cost:** None.

**Test:** `cli/test_single_failures.py`, `test_a_subscription_is_added_once_after_a_lost_answer`, which failed without the fix.
