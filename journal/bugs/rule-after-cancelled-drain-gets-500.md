# After a cancelled drain, a new rule for that store on a spread dataset always gets 500

**Fixed.**

**Found by:** an independent test of several cells, by a model.

**How it showed:** The new rule broke the unique index `rules_did` in a part, depending on its words.

**Cause:** The home rewords the old rule and then adds the new one. A part got both in one statement, in no set order.

**Fix:** A part writes the rules that it knows before the new ones.

**Cost:** One more statement, where a change has both.

**Test:** `tests/cells/test_as_on_one_cell.py`, `test_rules_that_stayed_at_an_heir_make_way_in_each_part`. It failed without the fix.
