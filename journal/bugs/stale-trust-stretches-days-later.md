# A cluster that was opened days after a fast clock had been put right still stretched lifetimes

**Fixed** with [KH16](KH16-clock-put-back-delays-lifetimes.md), by the one clock. **Found by** an independent test of the fixes to clocks, by a model.

**How it showed.** A cluster ran 8 hours fast and was stopped. Two days later, with no reboot, its first write took 14 s, and a rule for an hour got nine.

**Cause.** The hour of doubt begins when a process first sees the step. Kestrel cannot know when the clock was put back, or which time is the wrong one.
[The fix that bred it](clock-put-right-ends-settling.md) stays, since ending late keeps data and ending early does not.
