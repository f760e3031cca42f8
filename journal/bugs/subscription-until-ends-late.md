# After a cell's outage, a subscription's rules "until" a date end later than that date

**Found by** an independent test of several cells, by a model.

**How it showed.** After 40 s of outage of cell 1, a subscription for "one copy at B until 2099-12-31" made rules there that ended on 1 January.

**Cause.** The ends in its readings were by cell 0's clock, and were copied as they were.

**Fix.** A reading records the subscription's `updated_at` by the clock of its ends. Each cell has that moment by its own, and moves the ends by the difference.

**Cost.** A cell that is away when the subscription is changed counts the time that was left then, so its rules end later by that absence, as after any outage.

**Not chosen.** With plain dates, a clock that had jumped ahead would drop a clause from new rules.

**Test.** `tests/cells/test_clocks_apart.py`: `test_a_subscriptions_rules_end_at_its_date`.
