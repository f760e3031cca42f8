# A subscription's matches wait for cell 0, and for minutes after it is back

**Known issue (stuck or slow).** If a subscription's lifetime may have run out while cell 0 is away, new collections in other cells wait for its rules until up to 9 minutes after cell 0 is back.

**Open.**

**Found by** a reading of the manual's limits, by a model. It is the cost of [a fix](ended-subscription-still-makes-rules.md).

**How it shows.** A subscription's lifetime may have run out while cell 0 is away. A new dataset in another cell then gets no rule. After a long outage it still has none a minute after cell 0 is back.

**Cause.** The first wait cannot be avoided. If cell 0 is down, its clock stands and the subscription lives on. If it is only cut off, the subscription has ended. The other cell sees the same in both cases, and begins no copy in either.
The second wait could be: the match backs off like any that is refused, for up to 9 minutes, and nothing wakes it.

**Weighed, and not built.** Without the back-off, all waiting matches would be tried every second of an outage. To wake them needs a record of why each waits.

**Test.** `test_a_match_that_has_waited_for_cell_0_is_served_once_that_is_back` in `tests/cells/test_clocks_apart.py` is expected to fail.
