# The upgrade made a "delete after" lapse for a suspension that was over before it was said

**Found by** a model that read the code.

**How it showed.** The rule stopped erasing.

**Cause.** Version 0.2 did not number such orders, so migration 0091 took each for older than every right.

**Fix.** Migration 0161 makes it newer than all, if the history reaches back to the rule's making and shows no right given to its account or
giver since.

**Cost.** The migration reads the whole history once, if there is such a rule. In doubt the order still lapses, which keeps the data.

**Test.** `tests/launcher/test_old_orders.py`, `test_a_delete_after_lapses_for_a_suspension_after_it_and_not_for_one_before`. It failed
without the fix.
