# A rule that waited for approval was said to hold up an erasure

**Found by** a model that tested approvals before any release had them.

**How it showed.** The answer said "This rule holds that erasure up only while it lasts", and the data was erased.

**Cause.** The wording did not know that the rule waited.

**Fix.** It now says that the rule does not, and names the orders that a real rule would call off too. A dry run said nothing of the erasure, and now says the same.

**Cost.** One forecast for each rule that waits. A waiting rule still holds nothing up, or anyone could stop any erasure with no quota.

**Test.** `tests/rucio/test_approvals.py`, `test_a_waiting_rule_is_told_that_it_holds_up_no_erasure`.
