# Past its limit the API refuses only after seconds (K56)

**Open.**

**Found by** a review of the documented limits, by a model.

**How it shows.** The first refusals come after 3 s or more, and from a saturated process after [6 to 9 s](../../docs/performance/overload.md). A call that fans out over cells can be refused later still. A client that gives up sooner sees a timeout.

**Cause.** A line waits through a burst before it counts as swamped. A saturated process is also late to read a call, and limits the time that it spends on refusals.

**Weighed.** Refusing at once would fail bursts that now succeed. [Quicker refusals were tried](../lines.md#with-registrars), and cost as many answered calls.

**Test.** `test_a_call_past_the_limit_is_refused_before_a_client_gives_up_after_two_seconds` in `tests/known/test_overload.py` is expected to fail.
