# What happened just after the clock jumped ahead was dated by the old clock

**Found by** an independent [record of calls](../record-check/COVERAGE.md), by a model, with seed 2509.

**How it showed.** A cell's clock was 3,000 s behind, and was put right. The 38 events of the next moments all had the same date, 50 minutes early.

**Cause.** After a jump ahead, the catalogue's clock stands at its last reading plus 10 s until a process calls `keep_time`, which each does every 2 s.
The gap is then recorded at that very moment, and `Timeline.to_wall` gives a gap's own moment by the clock from before it.

**Fix.** Answers, the feed and webhooks use `Timeline.shown`, which gives it by the later clock. Decisions keep `to_wall`: for a delete token or the audit's approval, the earlier date is the safe one.

**Weighed.** Recording the gap a microsecond earlier would have let a witness's check from the start of an outage pass for fresh after it.
Changing `to_wall` itself would have made the unsafe side the default.

**Cost.** A date that was given, and fell within an outage, is shown as its end. A process that has yet to hear of the jump shows every date by the old clock.

**Test.** `tests/catalogue/test_clock.py`, `test_what_happens_just_after_a_jump_ahead_is_dated_by_the_new_clock`.
