# A subscription's matches waited for minutes after cell 0 was back

**Found by** a reading of the manual's limits, by a model. It was the cost of [a fix](ended-subscription-still-makes-rules.md).

**How it showed.** A subscription's lifetime may have run out while cell 0 is away. A new dataset in another cell then gets no rule. After a long outage it still had none a minute after cell 0 was back.

**Cause.** The first wait cannot be avoided. If cell 0 is down, its clock stands and the subscription lives on. If it is only cut off, the subscription has ended. The other cell sees the same in both cases.
But the match backed off like any that is refused, for up to 9 minutes.

**Fix.** One that waits for cell 0 is tried again after at most 16 s.

**Cost.** Those tries, during the outage. They place no rule.

**Test.** `test_a_match_that_has_waited_for_cell_0_is_served_once_that_is_back` in `tests/cells/test_clocks_apart.py`.
