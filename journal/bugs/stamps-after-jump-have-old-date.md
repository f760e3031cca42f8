# What happens just after the clock jumps ahead is dated by the old clock

**Known issue (wrong answer).** For about 2 s after the primary's [clock](../../docs/clocks.md) jumps ahead, events are dated by the old clock, plus 10 s.

**Open.**

**Found by** an independent [record of calls](../record-check/COVERAGE.md), by a model, with seed 2509.

**How it showed.** A cell's clock was 3,000 s behind, and was put right. The 38 events of the next moments all had the same date, 50 minutes early.
No wait lost more than the 10 s that a jump may take.

**Cause.** After a jump ahead, the catalogue's clock stands at its last reading plus 10 s until a process calls `keep_time`, which each does every 2 s.
The gap is then recorded at that very moment, and `Timeline.to_wall` shows a gap's own moment by the clock from before it.

**Why it stays.** Two fixes were read through, and neither was run. Such a stamp does not say when in the gap it was made, and a jump looks like an outage.

- Record the gap a microsecond earlier. `Timeline.age` then leaves the gap out, so a witness's check from the start of an outage would pass for fresh after it.
- Show a gap's moment by the later clock. But the audit compares a file's date with `to_wall` of its approval, where the earlier date is the safe one,
  and every date within an outage would come back as its end.

**Test.** `tests/catalogue/test_clock.py`, `test_what_happens_just_after_a_jump_ahead_is_dated_by_the_new_clock`, is expected to fail.
