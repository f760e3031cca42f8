# After a step ahead of the clock, an undo added the step to a rule's lifetime

**Open.** No fix has been tried.

**Found by** an independent test of the last fixes to drains and clocks, by a model.

**How it showed.** A rule for an hour, made after a step of two, came back with 179 minutes.

**Cause.** [An earlier fix](undo-after-leap-drops-rule.md) counts the remaining time from the trusted time, which is right only for a lifetime that was given before the step. A rule does not record when its end was set. That fix stays, since ending late keeps data.

**Test.** `test_an_undo_adds_nothing_to_a_lifetime_that_was_given_after_a_leap` in `tests/catalogue/test_slow_clock.py` is expected to fail.
