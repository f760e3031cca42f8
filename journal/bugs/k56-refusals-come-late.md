# Past its limit the API refuses only after seconds (K56)

**Known issue (stuck or slow).** Past its limit the API can take 6 to 9 s to refuse a call. A client that gives up sooner sees only a timeout.

**Open.**

**Found by** a review of the documented limits, by a model.

**How it shows.** The first refusals come after 3 s or more, and from a saturated process after [6 to 9 s](../../docs/performance/overload.md). A call that fans out over cells can be refused later still. A client that gives up sooner sees a timeout.

**Cause.** A line waits through a burst before it counts as swamped. A saturated process is also late to read a call, and limits the time that it spends on refusals.

**Weighed.** Refusing at once would fail bursts that now succeed. [Quicker refusals were tried](../lines.md#with-registrars), and cost as many answered calls.

**Tried.** With a burst of 1.4 s in place of 3, the test below passes. But of 70 calls that waited 2.5 s for a lock, 20 were then refused, in each of three runs, where now all succeed.
A line cannot know at 2 s whether a stall will clear, nor how long its clients wait. So it was left as it is.

**Test.** `test_a_call_past_the_limit_is_refused_before_a_client_gives_up_after_two_seconds` in `tests/known/test_overload.py` is expected to fail.
