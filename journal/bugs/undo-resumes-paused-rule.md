# Undoing an erasure resumed a paused rule

**Fixed.**

**Found by:** an independent test of rebalancing, pauses and stops, by a model

**How it showed:** The rule came back unpaused.

**Cause:** The erasure's record of the rule lacked the pause.

**Fix:** It has it.

**Test:** `tests/transfers/test_steering_crossed.py`, `test_a_paused_rule_holds_a_drain_up_and_stays_paused_through_an_undo`. It failed without the fix.
