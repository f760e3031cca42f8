# What a slow primary had stamped ended as soon as it was replaced

**Fixed.** Every wait now runs on [one clock](../one-clock.md), and the corrections below are gone. Tests: `tests/catalogue/test_clock.py` and `tests/faults/test_clock.py`. The rest of this page is as of its time.

**Found by:** an independent test of the fixes to uploads, by a model

**How it showed:** The primary's clock went two hours back, and it handed over as promised. Rules for an hour that were acknowledged in those 3 s expired at once,
and uploads were confirmed 4 s into a settling of ten minutes.

**Cause:** Dates are stamped with the primary's `now()`. Only their end was checked against the trusted time.

**Fix:** No transaction commits while the primary's clock is over a minute behind the time that its process trusts. It is run again, as after a conflict, and so
lands on the new primary. That covers every kind of date. The wait ends 15 s after a heartbeat has shown the lag, since a clock that was put back may be right, and
there may be nobody to hand over to. [What is written after that](clock-put-right-ends-settling.md) is a bug of its own.

An erasure's undo window was read for the same mistake. It runs on the watched clock, which leaves out a jump in either direction.

**Cost:** One more statement in each commit's message, and no more round trips. Writes wait for 15 s if a clock that had been believed is put back, and again in
a process that starts while the lag lasts. A leap ahead that is put right while it is doubted costs no wait.

**Test:** `tests/catalogue/test_slow_clock.py`, `test_nothing_is_written_while_a_hand_over_may_come`. It failed without the fix.

**Not taken:** Refusing for as long as the lag lasts would stop a machine that booted with a fast clock for an hour after that is put right. Going by the
cluster's median instead of the trusted time would fail on three machines, where the primary and its own machine tie with the other two.
