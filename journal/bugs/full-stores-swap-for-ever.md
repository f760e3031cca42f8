# A dataset went to and fro between two stores that said "no space"

**Found by** an independent test of transfers, tape and caches, by a model.

**How it showed.** It was copied over and deleted every 10 minutes, and never divided.

**Cause.** After 10 minutes the store that was left looked unlimited again.

**Fix.** A refusal records what Kestrel had at the store. For a day that is its capacity to a rule that is moving, unless the store has since taken more or its capacity was stated or raised. So the rule stays, and is divided after the usual hour.

**Cost.** Two columns. A disk that is enlarged, with no capacity or report, gets no moving rule for up to a day. A dataset that does not fit even when divided tries the other store once a day.

**Test.** `tests/transfers/test_leaving_stores.py`, `test_a_rule_does_not_go_back_to_a_store_that_said_it_had_no_room_and_is_divided_in_the_end` and `test_a_store_that_had_no_room_gets_another_chance`. Seen to fail without the fix.

**Tried and failed.** Reading what the store held only at the refusal. The copies that filled it were still in flight, so the figure was too low, and was then dropped as outdated. The script that showed the bug caught that. The mover now raises the figure while the store counts as full.
