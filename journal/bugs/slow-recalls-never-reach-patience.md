# An upload whose recalls take long to fail stays pending for ever

**Fixed.** Once a recall has failed, each look at its repeat keeps the spell alive. Only a failure ends in a verdict. Tests: `test_recalls_that_take_long_to_fail_add_up_to_the_patience`, which now has those looks. The rest of this page is from before [the attempt's record](../upload-attempts.md).

**Found by** a lead from an independent test of the fixes to uploads, by a model.

**How it shows.** In the test, with recalls that are made to fail an hour apart. A sole copy that has reached tape unread never becomes a lost file. Its bytes stay. It is a gap in [an earlier fix](unrecallable-upload-stays-pending.md).

**Cause.** A spell of trouble begins anew when a look is over five minutes late. A failure is noted once for each recall, so each that takes longer begins a new spell.

**Tried.** b0d432de let failed recalls be a day apart, with at most two hours of each gap counted. That also [counted downtimes and a stopped verifier](downtime-counts-as-failing-recalls.md), and called an upload lost early, which is worse.

**What may mend it.** Count only the time from the failed recall's request, less downtimes and time in which no verifier ran. Counting a repeated recall as failing while it runs would make a file lost after one failure and a long queue.

**Test.** `test_recalls_that_take_long_to_fail_add_up_to_the_patience` in `tests/transfers/test_pending_uploads.py`, an expected failure.
