# After a step ahead of the clock, an undo added the step to a rule's lifetime

**Found by** an independent test of the last fixes to drains and clocks, by a model.

**How it showed.** A rule for an hour, made after a step of two, came back with 179 minutes.

**Cause.** [An earlier fix](undo-after-leap-drops-rule.md) counts the remaining time from the trusted time, which is right only for a lifetime that was given before the step. A rule did not record when its end was set.

**Fix.** It does, for its own end and for its clauses'. An end that was set later than the trusted time of the erasure is counted from when it was set, or from the undo if the clock has been put back before that.
So it never comes sooner than it would have with no erasure. Counting from the stepped clock's time of the erasure was considered: a second step would then end rules early.

**Cost.** Two columns. Such a rule regains the time that it had run before the erasure, which is within the hour for which a step is doubted.

**Test.** `test_an_undo_adds_nothing_to_a_lifetime_that_was_given_after_a_leap` in `tests/catalogue/test_slow_clock.py`, which failed without the fix. The two after it guard against ending early.
