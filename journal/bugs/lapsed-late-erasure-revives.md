# An erasure that was to lapse took its file after all

**Found by:** an independent test of erasure, by a model.

**How it showed:** A file had outlived its dataset, and was given a rule. The list said that its erasure would lapse. The rule ended within the window, and the file was deleted.

**Cause:** The order was void only while the rule was there, and nothing recorded that.

**Fix:** A new rule, and an attachment to anybody's dataset, withdraw such an order in their own transaction. A drain's rule does not. Migration 1342 does so for files that are kept now.

**Cost:** One deferred write for rules on files.

**Test:** `catalogue/test_several_orders.py`, `test_a_file_that_was_saved_from_its_datasets_erasure_stays_so`. It failed without the fix.

**Not chosen:** `note_wanted`, as for uploads. It withdraws every order that has begun, and anybody may state a rule.
