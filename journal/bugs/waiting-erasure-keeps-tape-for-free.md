# An erasure that waits keeps tape copies that nobody pays for

**Known issue (broken promise).** An erasure that waits, as for a locked rule, keeps the tape copies of the rules that it has ended, and nobody pays for them. So a limit on tape can be passed for good.

**Open.** Version 0.5 has the same code.

**Found by** a model that read the reaper against the payers, and shown by another.

**How it shows.** An account may keep one dataset on tape. It locks that dataset's rule at a disk, and erases it. The rule for tape ends, the erasure waits, and the tape copy stays for an undo. A rule for a second dataset on tape is accepted.

**Cause.** `sparing.kept_for_undo` keeps the copy by the erasure's record. The counters go by the file's row alone, in which every lock is met, so [the charge for waits](../paying-for-waits.md) does not see it.

**What to try.** Leave the ended rule's locks at tapes in place, as `leaving`, until the erasure is final or undone. No fix was tried.

**Test.** `tests/known/test_kept_copies.py`: `test_an_erasure_that_waits_for_good_passes_no_limit_on_tape` is expected to fail.
