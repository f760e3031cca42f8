# A rule whose only stop is full never becomes stuck, and says that nobody needs to act

**Fixed.**

**Found by:** an independent test of daily operations, by a model

**How it showed:** The only stop was full of other data. The rule stayed `REPLICATING`, with no error, and said that nobody needs to act.

**Cause:** The route did not know of room, and the choice of a stop did. When that found none, nobody recorded it.

**Fix:** The review that finds no stop names the full store on the task. The rule is stuck after three such looks, unless its own files are moving or room is being freed. The note goes when there is room.

**Cost:** Tasks behind a cut link are reviewed every 10 s, not every minute.

**Test:** `tests/transfers/test_full_stops.py`, `test_a_rule_that_lacks_room_to_go_round_is_stuck_until_there_is_some`. It failed without the fix.
