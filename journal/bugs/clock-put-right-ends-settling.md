# A slow clock that was put right, or a second leap, ended rules and settlings

**Fixed.** Every wait now runs on [one clock](../one-clock.md), and the corrections below are gone. Tests: `tests/catalogue/test_clock.py` and `tests/faults/test_clock.py`. The rest of this page is as of its time.

**Found by:** an independent test of the fixes to uploads, by a model

**How it showed:** The only machine's clock was ten minutes slow for half a minute. An upload from that time was listed after 159 s of its 600, and a rule for nine
minutes ended within one. An upload between two leaps ahead was listed at once.

**Cause:** [A leap](leap-ends-settling.md) was seen only as a departure from the trusted time. A return to that time was none, and nor was a further step.

**Fix:** Each process notes from its heartbeats which stretches the catalogue's clock skips, and these are no part of a copy's age. A lifetime that is given while
that clock is behind the trusted time is lengthened by the lag. A second leap is doubted for an hour of its own.

**Cost:** After a step ahead, a copy whose date lies in the skipped stretch settles once more. Lifetimes end [late](KH16-clock-put-back-delays-lifetimes.md) by the lag if the slow
clock is not put right, or was the right one. A transaction that gives a lifetime takes one more round trip.

**Left open then:** Other periods that begin after [the wait of 15 s](slow-primary-ends-settling.md) are stamped with the slow clock: an upload's window, `upload.keep`, a
dump's grace. A daemon that had no heartbeat while the clock was slow knows of no skip. A clock that is slow for over an hour, or from a boot on, is believed.

**Test:** `tests/faults/test_clock.py`, `test_a_slow_clock_that_is_put_right_ends_no_rule_and_confirms_no_upload`; the test of lifetimes in
`tests/catalogue/test_slow_clock.py`; and those of a skip and of a second leap in `tests/unit/test_clock.py`. They failed without the fix.
`test_so_does_the_time_for_which_an_upload_is_kept` is the expected failure.

**Not taken:** Stamping copies and uploads with the later of the two times. After a fast clock is rightly put back, every upload would then wait for as long as the
clock had been ahead, and an abandoned one would hold up its dataset's rules.
