# A rule left a full store for one in a downtime

**Found by** an independent test of transfers, tape and caches, by a model.

**How it showed.** It then waited 30 days, though the first store had been given room.

**Cause.** A store that was to be avoided lost to any other, however unwell.

**Fix.** A rule that is leaving a store avoids all that are sick or in a downtime too, and so stays. It is tried again as soon as a store opens or gets another capacity, where a rule at a dead store used to wait for an hour.

**Cost.** None.

**Test.** `tests/transfers/test_leaving_stores.py`, `test_a_rule_leaves_a_full_store_only_for_one_that_can_be_written_now` and `test_a_rule_that_could_not_leave_a_dead_store_does_so_as_soon_as_another_opens`. Seen to fail without the fix. The script that showed it now passes. Both that file and `tests/unit/test_leaving.py` have a randomised model of stores that fill, die, close and return.
