# A rule never left a store that said "No space left on device"

**Found by:** an independent test of storage and transfers, by a model

**How it showed:** The rule stayed STUCK beside an allowed store with room.

**Cause:** Nothing read `Failure.FULL`.

**Fix:** At a task's third such refusal, or the first once the breaker has tripped, the store gets `full_until`. Crowded rules leave it
and placement passes it over. Its capacity is not lowered, which would make a cache evict.

**Cost:** A column. New rules prefer other stores for up to 10 minutes after room was made.

**Test:** `tests/transfers/test_full_stores.py`, `test_a_rule_leaves_a_store_that_says_it_has_no_room_and_new_rules_pass_it_over`. It
failed without the fix, and the reproducing script no longer shows the bug.
