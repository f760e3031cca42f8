# A rule could not be moved back to copies that it still paid for

**Found by** an independent test of rules and quota, by a model.

**How it showed.** Moved to a dead store and back, it was refused for quota.

**Cause.** Leaving locks counted as used, but not as paid.

**Fix.** As for [its own copies](stuck-on-own-copies.md).

**Cost.** The same.

**Test.** `tests/catalogue/test_what_is_paid.py`, `test_a_rule_moves_back_to_the_copies_that_it_still_pays_for`. Seen to fail without the fix. The script that showed it now passes.
