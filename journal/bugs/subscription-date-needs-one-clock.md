# A subscription that was given its date under a fast clock stopped early

**Fixed** before any release had it.

**Found by** a model that had not written [the one clock](../one-clock.md), by reading it and then trying it.

**How it showed.** With "one copy at B until DATE", datasets that were made shortly before that date got no copy at B. The span was as long as the clock had been wrong.

**Cause.** Its rules waited for both clocks to reach the date, but the subscription dropped the clause by the catalogue's alone.

**Fix.** It waits for both too.

**Test.** `tests/catalogue/test_clock.py`, `test_a_subscription_gives_its_rule_until_both_clocks_have_reached_its_date`. It failed without the fix.
