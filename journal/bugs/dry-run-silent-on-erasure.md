# The dashboard's dry run did not say that the dataset was being erased

**Found by:** an independent test of the dashboard, by a model.

**How it showed:** It showed "The rule never ends, and erases nothing".

**Cause:** As for [the rule's answer](rule-says-nothing-is-erased-then-is.md), whose lines the page shows.

**Fix:** As there.

**Cost:** As there.

**Test:** `cli/test_erasures_named.py`, `test_a_rule_is_told_of_the_orders_on_above_and_beneath_its_did`. It failed without the fix.
