# A clock that leapt ahead confirmed uploads that had not settled

**Fixed.** Every wait now runs on [one clock](../one-clock.md), and the corrections below are gone. Tests: `tests/catalogue/test_clock.py` and `tests/faults/test_clock.py`. The rest of this page is as of its time.

**Found by:** a lead from an independent test of the fixes to uploads, by a model

**How it showed:** In the tests. After a leap of two hours, an upload that had just been written was listed, or called safe in a tape's buffer. A copy as young
let a spare one be deleted.

**Cause:** A copy's age was the difference of two readings of the catalogue's clock.

**Fix:** A leap that is [still doubted](KL11-fast-clock-ends-lifetimes.md) is taken off the age of a copy from before it. A copy from after it has both
readings on the same side, and settles as usual.

**Cost:** An upload that is made just after a leap may wait for up to twice the settling. A leap of under a minute still shortens it by as much.

**Test:** `tests/transfers/test_pending_uploads.py`, the two tests of a leap, and `tests/faults/test_clock.py`,
`test_a_leap_ahead_confirms_no_upload_that_is_settling`. They failed without the fix. The last must wait for a look that succeeds,
since a store refuses Kestrel's tokens for some seconds after a leap.

**Not taken:** Timing every copy by the trusted time would hold up each upload that is made during the doubt for up to an hour.
