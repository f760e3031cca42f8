# A stop could not be drained while its rule waited

**Fixed.**

**Found by:** an independent test of rebalancing, pauses and stops, by a model

**How it showed:** The destination was full, and the direct link worked again. The drain of the stop never ended.

**Cause:** A drain leaves locked copies to their rules, and no rule moves a stop's lock.

**Fix:** The drain lifts such locks. The copy then stays only while it is needed as a source.

**Test:** `tests/transfers/test_steering_crossed.py`, `test_a_stop_is_drained_though_the_rule_still_waits`. It failed without the fix.
